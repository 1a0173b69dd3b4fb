package io.isoproof.agent.process;

import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.service.ProcessControl.ListenerState;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Follows the members of one incarnation that listen on its node's port. Not thread-safe. */
final class ListenerWatcher {
  /** The codes of a server that its script has stopped: 0, and 128 plus SIGTERM. */
  private static final Set<Integer> CLEAN_EXIT_CODES = Set.of(0, 143);

  private static final Cleaner CLEANER = Cleaner.create();

  private final ExitCodeReader exitCodes = new ExitCodeReader();
  private final ProcessTree tree;
  private final int port;
  private Set<String> knownSockets = Set.of();
  private List<ProcessEntry> owners = List.of();

  ListenerWatcher(ProcessTree tree, int port) {
    this.tree = tree;
    this.port = port;
    CLEANER.register(this, exitCodes::close);
  }

  /**
   * A server that opens its port again, passes its socket to a daemon, or is known to have stopped
   * cleanly, is not replaced.
   */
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
            && Collections.disjoint(knownSockets, sockets.linkTargets())
            && !haveOwnersStoppedCleanly();
    knownSockets = sockets.linkTargets();
    owners = newOwners;
    exitCodes.close();
    exitCodes.watchProcesses(owners);
    return isReplaced ? ListenerState.REPLACED : ListenerState.LISTENING;
  }

  private boolean haveOwnersStoppedCleanly() {
    try {
      List<Integer> codes = exitCodes.readExitCodes(owners);
      return codes.size() == owners.size() && CLEAN_EXIT_CODES.containsAll(codes);
    } catch (IOException _) {
      return false;
    }
  }
}
