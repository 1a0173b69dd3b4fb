package io.isoproof.agent.process;

import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;

/**
 * The servers of a node whose parent is a wrapper. The wrapper may never pass their exit codes on,
 * so a stop suspends it, and reads the codes from the unreaped processes.
 */
record WrappedServers(List<ProcessEntry> servers, List<ProcessEntry> parents) {
  private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(1);

  /** A daemon has no parent among {@code members}. Like a service, it has no exit code. */
  static WrappedServers selectServers(List<ProcessEntry> servers, List<ProcessEntry> members) {
    List<ProcessEntry> parents =
        members.stream()
            .filter(member -> servers.stream().noneMatch(server -> server.pid() == member.pid()))
            .filter(
                member -> servers.stream().anyMatch(server -> server.parentPid() == member.pid()))
            .toList();
    return new WrappedServers(
        servers.stream()
            .filter(
                server -> parents.stream().anyMatch(parent -> parent.pid() == server.parentPid()))
            .toList(),
        parents);
  }

  /** Suspends only idle parents, because a server may need one that relays its output. */
  void suspendParents() throws IOException {
    List<ProcessEntry> idleParents =
        parents.stream().filter(ProcessEntry::isWaitingForChild).toList();
    ProcessTree.sendSignal(Signal.STOP, idleParents);
    Polling.waitUntil(
        SUSPENSION_TIMEOUT, () -> idleParents.stream().allMatch(ProcessEntry::isSuspended));
  }

  /** Returns the code of each server, which is empty if that is running or has been reaped. */
  List<OptionalInt> readExitCodes() {
    return servers.stream().map(ProcessEntry::readZombieExitCode).toList();
  }
}
