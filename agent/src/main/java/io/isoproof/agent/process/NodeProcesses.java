package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessEntry;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a process tree at the start of a stop.
 *
 * @param root empty if it has exited
 * @param wrappedServers the servers that are no child of a server. Empty if the root is a server
 * @param parents the members that have a child in {@code wrappedServers}. A daemon has none
 * @param wrappers {@code parents} and their ancestors among the members, each before its children
 * @param siblings the other children of {@code wrappers}
 */
record NodeProcesses(
    List<ProcessEntry> members,
    List<ProcessEntry> root,
    List<ProcessEntry> servers,
    List<ProcessEntry> wrappedServers,
    List<ProcessEntry> parents,
    List<ProcessEntry> wrappers,
    List<ProcessEntry> siblings) {
  static final NodeProcesses NONE = classifyMembers(0, List.of(), List.of());

  static NodeProcesses classifyMembers(
      long rootPid, List<ProcessEntry> knownServers, List<ProcessEntry> members) {
    // The entries of knownServers may be older than a change of their parent.
    List<ProcessEntry> servers =
        members.stream().filter(member -> containsPid(knownServers, member.pid())).toList();
    List<ProcessEntry> wrapped =
        containsPid(servers, rootPid) ? List.of() : selectTopmostProcesses(servers);
    List<ProcessEntry> wrappers = selectAncestors(wrapped, members);
    return new NodeProcesses(
        members,
        members.stream().filter(member -> member.pid() == rootPid).toList(),
        servers,
        wrapped,
        selectParents(wrapped, members),
        wrappers,
        members.stream()
            .filter(member -> containsPid(wrappers, member.parentPid()))
            .filter(member -> !wrappers.contains(member) && !wrapped.contains(member))
            .toList());
  }

  /** Returns those of {@code processes} whose parent is not among them. */
  static List<ProcessEntry> selectTopmostProcesses(List<ProcessEntry> processes) {
    return processes.stream().filter(entry -> !containsPid(processes, entry.parentPid())).toList();
  }

  static boolean containsPid(List<ProcessEntry> processes, long pid) {
    return processes.stream().anyMatch(entry -> entry.pid() == pid);
  }

  private static List<ProcessEntry> selectParents(
      List<ProcessEntry> children, List<ProcessEntry> members) {
    return members.stream()
        .filter(member -> children.stream().anyMatch(child -> child.parentPid() == member.pid()))
        .toList();
  }

  private static List<ProcessEntry> selectAncestors(
      List<ProcessEntry> children, List<ProcessEntry> members) {
    List<ProcessEntry> parents = selectParents(children, members);
    return parents.isEmpty()
        ? parents
        : Stream.concat(selectAncestors(parents, members).stream(), parents.stream())
            .distinct()
            .toList();
  }

  boolean isMember(ProcessEntry process) {
    return containsPid(members, process.pid());
  }

  /** Returns those of {@code later} that have no ancestor in {@code earlier}, except wrappers. */
  List<ProcessEntry> selectNewCommands(List<ProcessEntry> earlier, List<ProcessEntry> later) {
    return later.stream()
        .filter(process -> !containsPid(earlier, process.pid()))
        .filter(
            process ->
                selectAncestors(List.of(process), later).stream()
                    .map(ProcessEntry::pid)
                    .allMatch(pid -> containsPid(wrappers, pid) || !containsPid(earlier, pid)))
        .toList();
  }

  boolean isIdle(ProcessEntry wrapper) {
    return wrapper.isWaitingForChild() && members.stream().noneMatch(wrapper::isTracerOf);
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
