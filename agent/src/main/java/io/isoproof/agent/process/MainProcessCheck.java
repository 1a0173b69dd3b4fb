package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.service.ProcessControl.MainProcessStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Asserts that the declared main process of a ready node is its server, or its server's supervisor.
 *
 * @param monitorDirectory the working directory of the monitors of this agent's nodes
 */
record MainProcessCheck(
    NodeTree tree, ProcessInstance instance, PortOwners portOwners, Path monitorDirectory) {

  MainProcessStatus checkMainProcess() {
    List<ProcessEntry> servers = portOwners.searchServers(tree);
    ProcessEntry main = instance.tree().findRoot().orElse(null);
    if (main == null) {
      return MainProcessStatus.CONFIRMED; // Its exit is reported instead.
    }
    Optional<ProcessEntry> foreignOwner =
        servers.isEmpty() ? portOwners.findForeignOwner(tree) : Optional.empty();
    if (foreignOwner.isPresent()) {
      return new MainProcessStatus(portOwners.describeForeignOwner(foreignOwner.get()), true, null);
    }
    return findOtherMonitor(main)
        .or(() -> findOtherServer(main, servers))
        .map(violation -> new MainProcessStatus(violation, false, null))
        .orElseGet(
            () -> new MainProcessStatus(null, false, describeLimits(main, servers).orElse(null)));
  }

  private Optional<String> findOtherServer(ProcessEntry main, List<ProcessEntry> servers) {
    if (instance.supervisor()
        || servers.stream().anyMatch(main::isSameProcess)
        || (servers.isEmpty() && !portOwners.hasOtherOwner(main))) {
      return Optional.empty();
    }
    return Optional.of(
        "port %d is served by %s, not by the main process %s. %s, or set supervisor: true if the main process manages the server"
            .formatted(
                portOwners.getPort(),
                servers.isEmpty()
                    ? "a process whose descriptors the agent may not read"
                    : "process " + servers.getFirst().formatIdAndName(),
                main.formatIdAndName(),
                instance.service()
                    ? "Make pid-command print the server's process ID"
                    : "Start the server with exec as the last step of start-command, or let that command return and set pid-command"));
  }

  /** A fault on the other node would reach this one too. */
  private Optional<String> findOtherMonitor(ProcessEntry main) {
    return main.streamAncestry()
        .filter(ancestor -> !tree.getMonitor().isRoot(ancestor))
        .flatMap(ancestor -> MonitorProcess.findFileName(ancestor, monitorDirectory).stream())
        .findFirst()
        .map(
            fileName ->
                "the main process %s descends from the start command of %s. Start the service manager before the run"
                    .formatted(main.formatIdAndName(), LinuxNode.parseNodeName(fileName)));
  }

  private Optional<String> describeLimits(ProcessEntry main, List<ProcessEntry> servers) {
    List<String> limits = new ArrayList<>();
    if (instance.supervisor()) {
      limits.add("runs under a supervisor, so only the supervisor's own exits were judged");
    } else if (servers.isEmpty()) {
      limits.add(
          "has no process that is seen to listen on port %d, so its main process was not verified"
              .formatted(portOwners.getPort()));
    }
    ProcessTree monitor = tree.getMonitor();
    if (main.parentPid() != monitor.pid()) {
      limits.add(
          "is the child of a service manager or a script, so its exit codes were not available");
    }
    return limits.isEmpty() ? Optional.empty() : Optional.of(String.join(", and ", limits));
  }
}
