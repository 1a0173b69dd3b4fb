package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.service.ProcessControl.ListenerState;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Follows the members of one incarnation that listen on its node's port. Not thread-safe. */
final class ListenerWatcher {
  private final ProcessTree tree;
  private final int port;
  private Set<String> knownSockets = Set.of();
  private List<ProcessEntry> owners = List.of();

  ListenerWatcher(ProcessTree tree, int port) {
    this.tree = tree;
    this.port = port;
  }

  /** A server that opens its port again, or passes its socket to a daemon, is not replaced. */
  ListenerState pollState() {
    ListeningSockets sockets =
        ListeningSockets.findTcpSockets(tree.pid(), candidate -> candidate == port);
    if (sockets.linkTargets().isEmpty()) {
      return ListenerState.ABSENT;
    }
    if (sockets.linkTargets().equals(knownSockets)) {
      return ListenerState.LISTENING;
    }
    List<ProcessEntry> newOwners = sockets.selectOwners(tree.findMembers());
    if (newOwners.isEmpty()) {
      return ListenerState.ABSENT;
    }
    boolean isReplaced =
        !owners.isEmpty()
            && owners.stream().noneMatch(ProcessEntry::isAlive)
            && Collections.disjoint(knownSockets, sockets.linkTargets());
    knownSockets = sockets.linkTargets();
    owners = newOwners;
    return isReplaced ? ListenerState.REPLACED : ListenerState.LISTENING;
  }
}
