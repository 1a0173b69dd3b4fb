package io.isoproof.api;

import java.util.List;
import java.util.Map;

/** How an agent starts and stops a node. Commands are argument lists, and no shell expands them. */
public sealed interface NodeCommand {
  /**
   * A program that runs in the foreground until it is signalled.
   *
   * @param environment variables to add to the agent's environment
   * @param stopSignal the signal for a clean stop, such as {@code TERM} or {@code INT}
   */
  record Foreground(List<String> arguments, Map<String, String> environment, String stopSignal)
      implements NodeCommand {
    public Foreground(List<String> arguments) {
      this(arguments, Map.of(), "TERM");
    }
  }

  /**
   * A node under a service manager such as systemd. Each command runs to completion.
   *
   * @param processIdCommand prints the node's main process ID, which crash and pause faults signal
   * @param wipeCommand deletes the node's data before its first start; empty to keep the data
   */
  record Service(
      List<String> startCommand,
      List<String> stopCommand,
      List<String> processIdCommand,
      List<String> wipeCommand)
      implements NodeCommand {}
}
