package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The members of a process tree at the start of a stop.
 *
 * @param root empty if it has exited
 * @param wrappedServers the servers that are no child of a server. Empty if the root is a server
 * @param parents the members that have a child in {@code wrappedServers}. A daemon has none
 * @param siblings the other children of the wrappers around {@code wrappedServers}
 */
record NodeProcesses(
    List<ProcessEntry> members,
    List<ProcessEntry> root,
    List<ProcessEntry> servers,
    List<ProcessEntry> wrappedServers,
    List<ProcessEntry> parents,
    List<ProcessEntry> siblings) {
  static final NodeProcesses NONE = classifyMembers(0, List.of(), List.of());

  static NodeProcesses classifyMembers(
      long rootPid, List<ProcessEntry> knownServers, List<ProcessEntry> members) {
    // The entries of knownServers may be older than a change of their parent.
    List<ProcessEntry> servers =
        members.stream().filter(member -> containsPid(knownServers, member.pid())).toList();
    List<ProcessEntry> wrapped =
        containsPid(servers, rootPid) ? List.of() : selectTopmostProcesses(servers);
    return new NodeProcesses(
        members,
        members.stream().filter(member -> member.pid() == rootPid).toList(),
        servers,
        wrapped,
        members.stream()
            .filter(member -> wrapped.stream().anyMatch(entry -> entry.parentPid() == member.pid()))
            .toList(),
        selectSiblings(wrapped, members));
  }

  /** Returns those of {@code processes} whose parent is not among them. */
  static List<ProcessEntry> selectTopmostProcesses(List<ProcessEntry> processes) {
    return processes.stream().filter(entry -> !containsPid(processes, entry.parentPid())).toList();
  }

  static boolean containsPid(List<ProcessEntry> processes, long pid) {
    return processes.stream().anyMatch(entry -> entry.pid() == pid);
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
        .filter(member -> !containsPid(servers, member.pid()))
        .toList();
  }

  boolean hasRelayingParent() {
    return parents.stream()
        .anyMatch(parent -> wrappedServers.stream().anyMatch(parent::capturesOutputOf));
  }

  /** Ignores the later commands of a pipeline, which exit with the first. */
  boolean hasIndependentSibling() {
    return siblings.stream()
        .anyMatch(
            sibling ->
                Stream.concat(wrappedServers.stream(), siblings.stream())
                    .noneMatch(sibling::readsOutputOf));
  }
}
