package io.isoproof.api;

import java.util.List;
import java.util.Map;

/** How an agent starts and stops a node. Commands are argument lists, and no shell expands them. */
public sealed interface NodeCommand {
  /**
   * A program that runs in the foreground until it is signalled. It is the node's main process, and
   * must own the node's port unless {@link NodeLauncher#isSupervisor} is true.
   *
   * @param environment variables to add to the agent's environment
   * @param stopSignal the signal for a clean stop: HUP, INT, QUIT, KILL, USR1, USR2 or TERM
   */
  record Foreground(List<String> arguments, Map<String, String> environment, String stopSignal)
      implements NodeCommand {
    public Foreground(List<String> arguments) {
      this(arguments, Map.of(), "TERM");
    }
  }

  /**
   * A daemon, or a node under a service manager such as systemd. Each command runs to completion.
   *
   * @param stopCommand empty to send {@link NodeLauncher#getServiceStopSignal} to the main process
   * @param processIdCommand prints the ID of the node's main process
   * @param wipeCommand deletes the node's data before its first start; empty to keep the data
   */
  record Service(
      List<String> startCommand,
      List<String> stopCommand,
      List<String> processIdCommand,
      List<String> wipeCommand)
      implements NodeCommand {}
}
