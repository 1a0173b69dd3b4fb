package io.isoproof.agent.network;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Confirms that a fault's rules select a node's real packets. A probe only imitates the node, so it
 * also times out if the server is behind a bridge or NAT, where the rules do not see its sockets.
 */
record RuleCoverage(Topology topology, Node node) {
  /** Fails unless the rules cover each of the node's {@code processes} that listens. */
  void confirmProcesses(List<ProcessEntry> processes) throws IOException {
    for (ProcessEntry process : processes) {
      if (isInOtherNamespace(process) && isListening(process, _ -> true)) {
        throw new IOException(
            "process %d of %s listens in a network namespace of its own, so its packets cannot be selected: use the host's network"
                .formatted(process.pid(), node.name()));
      }
    }
    // The servers come first, so one search of the socket table usually suffices.
    if (processes.stream()
            .noneMatch(process -> isListening(process, port -> topology.selectsPort(node, port)))
        && processes.stream().anyMatch(process -> isListening(process, _ -> true))) {
      throw new IOException(
          "%s listens on none of its ports from %d, so its packets cannot be selected"
              .formatted(node.name(), node.port()));
    }
  }

  private boolean isInOtherNamespace(ProcessEntry process) {
    try {
      return !Files.isSameFile(
          Path.of("/proc/" + process.pid() + "/ns/net"), topology.resolveNamespace(node.name()));
    } catch (IOException _) {
      return false; // The process has exited.
    }
  }

  private static boolean isListening(ProcessEntry process, IntPredicate portFilter) {
    return !ListeningSockets.findTcpSockets(process.pid(), portFilter)
        .selectOwners(List.of(process))
        .isEmpty();
  }
}
