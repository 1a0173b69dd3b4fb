package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Finds the processes that serve a node's clients, on which faults are confirmed. Thread-safe. */
final class PortOwners {
  private final int port;
  private List<ProcessEntry> owners = List.of();
  private boolean hasOwnedPort;

  PortOwners(int port) {
    this.port = port;
  }

  int getPort() {
    return port;
  }

  /**
   * Returns the members of {@code tree} that listen on the node's port. If no process at all does,
   * returns the members that listen on any socket.
   */
  synchronized List<ProcessEntry> findServers(NodeTree tree) {
    return !owners.isEmpty() && owners.stream().allMatch(ProcessEntry::isAlive)
        ? owners
        : searchServers(tree);
  }

  /** As {@link #findServers}, without using an earlier result. */
  synchronized List<ProcessEntry> searchServers(NodeTree tree) {
    List<ProcessEntry> members = tree.findMembers();
    long namespacePid = selectNamespacePid(tree, members);
    ListeningSockets sockets = findPortSockets(namespacePid);
    owners = sockets.selectOwners(members);
    if (owners.isEmpty()) {
      // A wrong pid-command can name a process of another network namespace than the server's.
      owners =
          members.stream()
              .filter(member -> member.parentPid() == tree.getMonitor().pid())
              .filter(child -> child.pid() != namespacePid)
              .flatMap(child -> findPortSockets(child.pid()).selectOwners(members).stream())
              .distinct()
              .toList();
    }
    hasOwnedPort |= !owners.isEmpty();
    if (!owners.isEmpty() || !sockets.linkTargets().isEmpty()) {
      return owners;
    }
    List<ProcessEntry> tcpServers =
        ListeningSockets.findTcpSockets(namespacePid, _ -> true).selectOwners(members);
    return tcpServers.isEmpty()
        ? ListeningSockets.findUnixSockets(namespacePid).selectOwners(members)
        : tcpServers;
  }

  /** Returns whether process {@code pid} listens on the port. */
  boolean isOwner(long pid) {
    return !findPortSockets(pid).selectOwners(ProcessEntry.find(pid).stream().toList()).isEmpty();
  }

  /** Returns whether the port is in use, although {@code process} is known not to listen on it. */
  boolean hasOtherOwner(ProcessEntry process) {
    return !findPortSockets(process.pid()).linkTargets().isEmpty()
        && !isOwner(process.pid())
        && process.hasReadableDescriptors();
  }

  private static long selectNamespacePid(NodeTree tree, List<ProcessEntry> members) {
    return tree.findMain()
        .flatMap(main -> main.findRoot())
        .or(() -> members.stream().findFirst())
        .map(ProcessEntry::pid)
        .orElse(ProcessHandle.current().pid());
  }

  /** Returns a process outside {@code tree} that listens on the port in the node's namespace. */
  Optional<ProcessEntry> findForeignOwner(NodeTree tree) {
    List<ProcessEntry> table = ProcessEntry.readAll();
    List<ProcessEntry> members = tree.findMembers(table);
    return findPortSockets(selectNamespacePid(tree, members)).selectOwners(table).stream()
        .filter(owner -> !members.contains(owner))
        .findFirst();
  }

  /** As {@link #findForeignOwner}, but fast while nothing listens in the agent's namespace. */
  Optional<ProcessEntry> findOutsideServer(NodeTree tree) {
    return isPortInUse() ? findForeignOwner(tree) : Optional.empty();
  }

  /** Fails unless {@code tree} has a server, or is starting one as an earlier launch did. */
  synchronized void confirmServer(NodeTree tree) throws IOException {
    if (!findServers(tree).isEmpty()) {
      return;
    }
    Optional<ProcessEntry> foreignOwner = findForeignOwner(tree);
    if (foreignOwner.isPresent()) {
      throw new IOException(describeForeignOwner(foreignOwner.get()));
    }
    if (!hasOwnedPort) {
      throw new IOException(
          "no process of the node listens on port %d or on any other socket".formatted(port));
    }
  }

  String describeForeignOwner(ProcessEntry owner) {
    return "port %d belongs to process %s, which is outside the tree of the node's processes. If a service manager runs the server, set pid-command and stop-command"
        .formatted(port, owner.formatIdAndName());
  }

  /** A service manager's child is outside {@code tree}, in the agent's network namespace. */
  boolean mayHaveServer(NodeTree tree) {
    return !findServers(tree).isEmpty() || isPortInUse();
  }

  private boolean isPortInUse() {
    return !findPortSockets(ProcessHandle.current().pid()).linkTargets().isEmpty();
  }

  private ListeningSockets findPortSockets(long namespacePid) {
    return ListeningSockets.findTcpSockets(namespacePid, candidate -> candidate == port);
  }
}
