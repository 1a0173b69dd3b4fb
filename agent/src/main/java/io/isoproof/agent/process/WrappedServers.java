package io.isoproof.agent.process;

import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The servers of a node whose parent is a wrapper. The wrapper may never pass their exit codes on,
 * so a stop suspends it, and reads the codes from the unreaped processes.
 *
 * @param siblings the other children of the wrappers around {@code servers}
 */
record WrappedServers(
    List<ProcessEntry> servers, List<ProcessEntry> parents, List<ProcessEntry> siblings) {
  private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(1);

  /** A daemon has no parent among {@code members}. Like a service, it has no exit code. */
  static WrappedServers selectServers(List<ProcessEntry> servers, List<ProcessEntry> members) {
    List<ProcessEntry> parents =
        members.stream()
            .filter(member -> servers.stream().noneMatch(server -> server.pid() == member.pid()))
            .filter(
                member -> servers.stream().anyMatch(server -> server.parentPid() == member.pid()))
            .toList();
    List<ProcessEntry> wrapped =
        servers.stream()
            .filter(
                server -> parents.stream().anyMatch(parent -> parent.pid() == server.parentPid()))
            .toList();
    return new WrappedServers(wrapped, parents, selectSiblings(wrapped, members));
  }

  private static List<ProcessEntry> selectSiblings(
      List<ProcessEntry> servers, List<ProcessEntry> members) {
    Map<Long, Long> parentByPid =
        members.stream().collect(Collectors.toMap(ProcessEntry::pid, ProcessEntry::parentPid));
    Set<Long> wrapperPids = new HashSet<>();
    for (ProcessEntry server : servers) {
      long pid = server.parentPid();
      while (parentByPid.containsKey(pid) && wrapperPids.add(pid)) {
        pid = parentByPid.get(pid);
      }
    }
    return members.stream()
        .filter(
            member ->
                wrapperPids.contains(member.parentPid()) && !wrapperPids.contains(member.pid()))
        .filter(member -> servers.stream().noneMatch(server -> server.pid() == member.pid()))
        .toList();
  }

  /**
   * Suspends only idle parents, because a server may need one that relays its output. Returns
   * whether all were idle.
   */
  boolean suspendParents() throws IOException {
    List<ProcessEntry> idleParents =
        parents.stream().filter(ProcessEntry::isWaitingForChild).toList();
    ProcessTree.sendSignal(Signal.STOP, idleParents);
    Polling.waitUntil(
        SUSPENSION_TIMEOUT, () -> idleParents.stream().allMatch(ProcessEntry::isSuspended));
    return idleParents.size() == parents.size();
  }

  /** Returns the code of each server, which is empty if that is running or has been reaped. */
  List<OptionalInt> readExitCodes() {
    return servers.stream().map(ProcessEntry::readZombieExitCode).toList();
  }
}
