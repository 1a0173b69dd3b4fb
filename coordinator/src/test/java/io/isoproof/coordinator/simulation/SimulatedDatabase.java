package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.workload.TaskResult;
import java.util.Arrays;

/**
 * A store of three nodes that commits on a majority, and keeps only the length of each list. Even
 * its readiness check needs a quorum.
 */
final class SimulatedDatabase {
  static final int NODE_COUNT = 3;
  static final int KEY_COUNT = 4;
  static final String DEFECTIVE_NODE_NAME = "n" + NODE_COUNT;
  private static final int DEFECTIVE_NODE_INDEX = NODE_COUNT - 1;
  private static final int SEGMENTATION_FAULT_EXIT_CODE = 139;

  /** A database node. */
  final class NodeProcess extends SimulatedProcess {
    private final int index;
    private boolean failsToStart;

    private NodeProcess(SimulatedMachine machine, String name, int index, boolean failsToStart) {
      super(machine, name);
      this.index = index;
      this.failsToStart = failsToStart;
    }

    @Override
    void processTick() {
      if (failsToStart && defect == DatabaseDefect.EXITS_AFTER_RESTART) {
        exitProcess(1);
      }
      for (NodeProcess peer : nodes) {
        if (isLinked(peer)) {
          copyLists(peer);
        }
      }
    }

    private void copyLists(NodeProcess source) {
      if (defect != DatabaseDefect.STALLED_REPLICA
          || !defectOccurred
          || index != DEFECTIVE_NODE_INDEX) {
        Arrays.setAll(
            lengths[index], key -> Math.max(lengths[index][key], lengths[source.index][key]));
      }
    }

    private boolean isLinked(NodeProcess peer) {
      return canReach(peer)
          && !failsToStart
          && !peer.failsToStart
          && (equals(peer) || !run.getHost(machine).cutsLink(name, peer.name));
    }

    private boolean hasQuorum() {
      int count = 0;
      for (NodeProcess peer : nodes) {
        count += isLinked(peer) ? 1 : 0;
      }
      return 2 * count > NODE_COUNT;
    }
  }

  final DatabaseDefect defect;
  boolean pinsReads = true;

  /** The machine whose reads cannot reach the last node, or null. */
  SimulatedMachine cutOffMachine;

  private final SimulatedRun run;
  private final NodeProcess[] nodes = new NodeProcess[NODE_COUNT];
  private final int[][] lengths = new int[NODE_COUNT][KEY_COUNT];
  private final int[] acknowledgedLengths = new int[KEY_COUNT];
  private final int defectCommitCount;
  private int commitCount;
  private boolean defectOccurred;
  private boolean dataDeleted;

  SimulatedDatabase(SimulatedRun run, DatabaseDefect defect) {
    this.run = run;
    this.defect = defect;
    defectCommitCount = run.simulator.drawInteger(3, 10);
  }

  boolean hasDefectOccurred() {
    return defectOccurred;
  }

  boolean isDataDeleted() {
    return dataDeleted;
  }

  SimulatedMachine getDefectiveMachine() {
    return run.fleet.getMachine(
        run.readLog()
            .findRunStart()
            .orElseThrow()
            .placement()
            .nodes()
            .get(DEFECTIVE_NODE_INDEX)
            .agent());
  }

  int getAcknowledgedLength(int key) {
    return acknowledgedLengths[key];
  }

  private static int parseIndex(String nodeName) {
    return Integer.parseInt(nodeName.substring(nodeName.indexOf('n') + 1)) - 1;
  }

  SimulatedProcess startNode(SimulatedMachine machine, String name, boolean initialize) {
    int index = parseIndex(name);
    boolean isRestart = nodes[index] != null && commitCount > 0;
    assertThat(initialize && isRestart)
        .as("the harness starts %s without its data", name)
        .isFalse();
    boolean failsToStart =
        index == DEFECTIVE_NODE_INDEX
            && isRestart
            && (defect == DatabaseDefect.HANGS_AFTER_RESTART
                || defect == DatabaseDefect.EXITS_AFTER_RESTART);
    defectOccurred |= failsToStart && run.getPhase().compareTo(RunPhase.SWEEPING) < 0;
    nodes[index] = new NodeProcess(machine, name, index, failsToStart);
    return nodes[index];
  }

  void hangDefectiveNode() {
    nodes[DEFECTIVE_NODE_INDEX].failsToStart = true;
  }

  void deleteData(String nodeName) {
    dataDeleted = true;
    Arrays.fill(lengths[parseIndex(nodeName)], 0);
  }

  boolean isReady(SimulatedProcess client, int nodeIndex) {
    return client.canReach(nodes[nodeIndex]) && nodes[nodeIndex].hasQuorum();
  }

  /** Returns the index of the node that commits for {@code client}, or -1. */
  int findPrimary(SimulatedProcess client) {
    for (int index = 0; index < DEFECTIVE_NODE_INDEX; index++) {
      if (isReady(client, index)) {
        return index;
      }
    }
    return -1;
  }

  boolean setUpTables(SimulatedProcess client) {
    boolean available = findPrimary(client) >= 0;
    assertThat(available && commitCount > 0)
        .as("the harness sets up a database that has data")
        .isFalse();
    return available;
  }

  /** Returns the length of the list after the append, or {@link TaskResult#UNREAD} if it fails. */
  int commitAppend(SimulatedProcess client, int key, boolean isWorkload) {
    int primaryIndex = findPrimary(client);
    if (primaryIndex < 0
        || (isWorkload && defectOccurred && defect == DatabaseDefect.COMMITS_ONLY_AT_FIRST)) {
      return TaskResult.UNREAD;
    }
    NodeProcess primary = nodes[primaryIndex];
    primary.processTick();
    acknowledgedLengths[key]++;
    lengths[primaryIndex][key]++;
    if (++commitCount >= defectCommitCount && isWorkload && !defectOccurred) {
      triggerDefect(primaryIndex, key);
    }
    for (NodeProcess peer : nodes) {
      if (primary.isLinked(peer)) {
        peer.copyLists(primary);
      }
    }
    return lengths[primaryIndex][key];
  }

  private void triggerDefect(int primaryIndex, int key) {
    if (run.getPhase() != RunPhase.RUNNING) {
      return;
    }
    NodeProcess node = nodes[DEFECTIVE_NODE_INDEX];
    defectOccurred =
        switch (defect) {
          case NONE, HANGS_AFTER_RESTART, EXITS_AFTER_RESTART -> false;
          case ANOMALY, COMMITS_ONLY_AT_FIRST, STALLED_REPLICA, LOST_WRITE -> true;
          case NODE_EXIT -> node != null && node.isRunning();
        };
    if (defect == DatabaseDefect.LOST_WRITE) {
      lengths[primaryIndex][key]--;
    } else if (defect == DatabaseDefect.NODE_EXIT && defectOccurred) {
      node.exitProcess(SEGMENTATION_FAULT_EXIT_CODE);
    }
  }

  /** Returns the length of the list on one node, or {@link TaskResult#UNREAD}. */
  int readLength(SimulatedProcess client, int nodeIndex, int key) {
    return client.canReach(nodes[nodeIndex])
            && !nodes[nodeIndex].failsToStart
            && !(nodeIndex == DEFECTIVE_NODE_INDEX && client.machine.equals(cutOffMachine))
        ? lengths[nodeIndex][key]
        : TaskResult.UNREAD;
  }
}
