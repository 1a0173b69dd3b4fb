package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.coordinator.simulation.SimulatedReplica.Entry;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.run.log.RunPhase;
import io.isoproof.workload.generator.KeyLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** One cluster: nodes that run transactions serially, and commit them on a majority. */
final class SimulatedDatabase {
  /** The size of a cluster unless a {@link ScheduleVariation} has another. */
  static final int NODE_COUNT = 3;

  static final int DEFECTIVE_NODE_INDEX = NODE_COUNT - 1;
  static final String DEFECTIVE_NODE_NAME = "n" + NODE_COUNT;

  /** The plugin declares an exit with this code normal. */
  static final int NORMAL_EXIT_CODE = 42;

  private static final long UNPUBLISHED_WORKLOAD_MILLIS = 6_000;
  private static final List<Integer> EXIT_CODES = List.of(0, 1, 134, 137, 139, 143);

  /** What a client learns. The reads in {@code operations} have values if it committed. */
  record Reply(Outcome outcome, List<MicroOperation> operations, int nodeIndex) {}

  /** An exit of the last node that nobody requested. */
  record Exit(long timeMillis, int exitCode, boolean wasKnownReady) {
    boolean isDeclaredNormal() {
      return exitCode == NORMAL_EXIT_CODE;
    }
  }

  final DatabaseDefect defect;
  final int clusterIndex;
  final int nodeCount;
  final int defectiveNodeIndex;
  final SweepReads reads;
  final SimulatedMembership membership;

  /** Whether the plugin can read one node's own copy. */
  boolean pinsReads = true;

  /** Whether an unpinned client fails over to the primary, and does not report who answered. */
  boolean hidesFailover;

  /** How long a new worker process takes to load its driver, and commits nothing. */
  int driverLoadMillis;

  /** How long the last node takes to apply what it has stored. */
  int lagMillis;

  /** How long a restarted node takes to serve again. */
  int recoveryMillis;

  /** If not 0, pinned reads lack the end of the workload for this long after the first of them. */
  int publishDelayMillis;

  /** How many more reads of the sweep may time out on a healthy node. */
  int readTimeoutCount;

  /** Whether the last node by design serves no reads, which the plugin declares. */
  boolean hasUnreadableNode;

  /** If not negative, the only node that serves reads, as a primary with cold standbys does. */
  int readableNodeIndex = -1;

  /** Tests a node index and a key. True if the sweep's reads of that key fail on that node. */
  BiPredicate<Integer, Long> failsRead = (_, _) -> false;

  /** Tests a node index. True while its secondary index differs from its table. */
  IntPredicate hasStaleIndex = _ -> false;

  /** Maps the node that a pinned read is for to the node that serves it. */
  IntUnaryOperator readRouter = IntUnaryOperator.identity();

  /** The last node's pinned reads return the empty list for this many of the oldest keys. */
  int emptiedKeyCount;

  /** How old an append must be before any node's pinned reads return it. */
  int stalenessMillis;

  /**
   * Whether an append after the first read of the sweep releases the hidden appends of every key.
   */
  boolean releasesAllAppends;

  /** How many more confirming appends commit without an answer. */
  int unansweredConfirmationCount;

  /** Whether only pinned reads succeed. */
  boolean refusesAppends;

  /** Whether the last node is yet to exit with {@link #NORMAL_EXIT_CODE}. */
  boolean exitsNormally;

  /** Whether the last node has exited without a request. */
  boolean hasNodeExited;

  final List<Exit> unrequestedExits = new ArrayList<>();

  /** Whether the defect also stalls the last node. */
  boolean alsoStalls;

  /** When a readiness check began that never returned, so that a recovery was noticed late. */
  final TickSet hungChecks = new TickSet();

  /** When the last node was last seen to run without serving because of the defect, or -1. */
  long brokenMillis = -1;

  /** Whether the heal of a fault restarted the last node, and it never served again. */
  boolean isBrokenByFault;

  /** The machine whose clients cannot reach the last node, or null. */
  SimulatedMachine cutOffMachine;

  /** How long the workload runs before the defect strikes. */
  long defectDelayMillis;

  private final SimulatedRun run;
  private final Simulator simulator;
  private final SimulatedNode[] nodes;
  private final List<SimulatedReplica> replicas;
  private final List<Entry> log = new ArrayList<>();

  /** By key, the first element that pinned reads omit. */
  private final Map<Long, Long> hiddenValuesByKey = new HashMap<>();

  /** Those of the hidden elements that an ordinary read has returned. */
  private final Set<Long> readHiddenValues = new HashSet<>();

  private final List<Entry> lostEntries = new ArrayList<>();
  private List<Entry> abortedEntries = List.of();
  private long defectMillis = -1;
  private boolean abortedValueRead;
  private boolean hasWorkloadData;
  private boolean dataDeleted;
  private boolean dataReplaced;
  private long publishMillis = -1;
  private int hiddenKeyCount;

  SimulatedDatabase(SimulatedRun run, int clusterIndex, DatabaseDefect defect) {
    this.run = run;
    this.clusterIndex = clusterIndex;
    this.defect = defect;
    simulator = run.simulator;
    nodeCount = run.configuration.database().nodeCount();
    defectiveNodeIndex = nodeCount - 1;
    reads = new SweepReads(nodeCount);
    membership = new SimulatedMembership(run, this);
    nodes = new SimulatedNode[nodeCount];
    replicas = Stream.generate(SimulatedReplica::new).limit(nodeCount).toList();
    defectDelayMillis = simulator.drawInteger(600, 2_000);
  }

  boolean hasDefectOccurred() {
    return defectMillis >= 0;
  }

  /** Returns when the defect first occurred. */
  long getDefectMillis() {
    return defectMillis;
  }

  void markDefect() {
    if (!hasDefectOccurred()) {
      defectMillis = simulator.getNowMillis();
      simulator.addTrace("defect %s occurs in cluster %d".formatted(defect, clusterIndex + 1));
    }
  }

  boolean hasOccurred(DatabaseDefect candidate) {
    return defect == candidate && hasDefectOccurred();
  }

  boolean isAbortedValueRead() {
    return abortedValueRead;
  }

  boolean hasMarker() {
    return log.stream().anyMatch(entry -> KeyLayout.isMarkerKey(entry.key()));
  }

  private boolean isStalled() {
    return hasDefectOccurred() && (alsoStalls || defect == DatabaseDefect.STALLED_REPLICA);
  }

  boolean canReadDefectiveNode() {
    return pinsReads && !hasUnreadableNode;
  }

  /** Returns whether the last node lacks for good an append that a sweep must read there. */
  boolean lacksRecentAppend() {
    return isStalled()
        || (hasOccurred(DatabaseDefect.DIVERGED_REPLICA) && run.readsEveryKeyOnEveryNode());
  }

  int countHiddenAppends() {
    return hiddenValuesByKey.size();
  }

  /**
   * Counts the keys with a hidden append that is known to be committed, at the first read of the
   * sweep.
   */
  int countHiddenKeys() {
    return hiddenKeyCount;
  }

  /** Counts the keys to which the workload appended at its end, and that are published late. */
  long countUnpublishedKeys() {
    return log.stream()
        .filter(entry -> entry.acknowledged() && entry.commitMillis() > computePublishedMillis())
        .map(Entry::key)
        .distinct()
        .count();
  }

  /** Returns whether the late appends appeared so soon after a write that it may be the cause. */
  boolean publishesRightAfterConfirmation() {
    long passMillis = 1_500;
    long settleMillis = run.configuration.timeouts().settle().toMillis();
    return publishDelayMillis > 0
        && reads.lastConfirmationMillis >= 0
        && publishMillis <= reads.lastConfirmationMillis + settleMillis + 2 * passMillis;
  }

  private long computePublishedMillis() {
    return run.getStartMillis(RunPhase.RUNNING)
        + run.configuration.duration().toMillis()
        - UNPUBLISHED_WORKLOAD_MILLIS;
  }

  @Override
  public String toString() {
    return "cluster %d: defect %s%s after %d ms, lag %d, recovery %d, publish delay %d, read timeouts %d, unreadable node %s, normal exit %s, cut off from %s"
        .formatted(
            clusterIndex + 1,
            defect,
            alsoStalls ? " with a stall" : "",
            defectDelayMillis,
            lagMillis,
            recoveryMillis,
            publishDelayMillis,
            readTimeoutCount,
            hasUnreadableNode,
            exitsNormally,
            cutOffMachine);
  }

  /** Returns whether the sweep has failed to read some key on that node, as it always will. */
  boolean hasUnreadableKey(int nodeIndex) {
    return reads.nodesWithUnreadableKey.contains(nodeIndex);
  }

  boolean hasUnreadableKey() {
    return !reads.nodesWithUnreadableKey.isEmpty();
  }

  /** Returns whether the sweep can read a key with a lost append on that node. */
  boolean canReadLostKey(int nodeIndex) {
    return lostEntries.stream()
        .anyMatch(entry -> entry.acknowledged() && !failsRead.test(nodeIndex, entry.key()));
  }

  /** Only the last node can have an unreadable key that another node serves. */
  boolean hasKeyThatNoNodeReads() {
    return reads.nodesWithUnreadableKey.stream()
        .anyMatch(index -> index < Math.max(1, defectiveNodeIndex));
  }

  boolean isDataDeleted() {
    return dataDeleted;
  }

  /** Returns the latest incarnation, or null. */
  SimulatedNode getNode(int nodeIndex) {
    return nodes[nodeIndex];
  }

  SimulatedNode startNode(SimulatedMachine machine, String name, boolean initialize) {
    int index = SimulatedNode.parseIndex(name);
    SimulatedNode previous = nodes[index];
    boolean isRestart = previous != null && hasWorkloadData;
    assertThat(initialize && isRestart && replicas.get(index).storedCount > 0)
        .as("the harness starts %s without its data", name)
        .isFalse();
    SimulatedNode node =
        new SimulatedNode(machine, name, run, this, isRestart ? recoveryMillis : 0);
    nodes[index] = node;
    node.broken =
        isRestart
            && (node.hasDefect(DatabaseDefect.HANGS_AFTER_RESTART)
                || node.hasDefect(DatabaseDefect.EXITS_AFTER_RESTART));
    if (node.broken) {
      markDefect();
      brokenMillis = simulator.getNowMillis();
      isBrokenByFault |= run.getHost(machine).isHeldByFault(name);
    }
    if (defect == DatabaseDefect.LOSES_WRITES_IN_REBOOT
        && isRestart
        && previous.lostPower
        && run.getPhase() == RunPhase.RUNNING) {
      loseLastEntries();
    }
    return node;
  }

  private void loseLastEntries() {
    int keptCount = Math.max(log.size() / 2, log.size() - 5);
    List<Entry> lost = log.subList(keptCount, log.size());
    if (keptCount > 2 && lost.stream().anyMatch(Entry::acknowledged)) {
      markDefect();
      lostEntries.addAll(lost);
      lost.clear();
      replicas.forEach(replica -> replica.truncateLog(keptCount));
    }
  }

  /** Returns what an agent that has followed the node's log to its end has found. */
  LogStatus readLog(String nodeName) {
    DatabaseDefect logged =
        hasDefectOccurred() && SimulatedNode.parseIndex(nodeName) == defectiveNodeIndex
            ? defect
            : DatabaseDefect.NONE;
    boolean isCrash = logged == DatabaseDefect.LOGS_CRASH;
    boolean isMatched =
        isCrash
            ? run.hasCrashPatterns
            : (logged == DatabaseDefect.LOGS_ERROR
                    || logged == DatabaseDefect.LOGS_ERROR_IN_SHUTDOWN)
                && !run.configuration.health().logPatterns().isEmpty();
    return new LogStatus(
        nodeName,
        1,
        isMatched ? List.of(new LogMatch(nodeName, isCrash, "server.log: ERROR")) : List.of(),
        logged == DatabaseDefect.LOSES_LOG_LINES ? "server.log was deleted" : null);
  }

  void hangDefectiveNode() {
    nodes[defectiveNodeIndex].broken = true;
  }

  /** Keeps the last node from applying any append that follows its skipped one in that key. */
  void stallDivergedKey() {
    replicas.get(defectiveNodeIndex).stallsSkippedKey = true;
  }

  void deleteData(String nodeName) {
    dataDeleted = true;
    emptyReplica(SimulatedNode.parseIndex(nodeName));
  }

  void emptyReplica(int nodeIndex) {
    replicas.get(nodeIndex).truncateLog(0);
  }

  /** Returns whether a pinned read shows an append that committed at {@code commitMillis}. */
  boolean hasApplied(SimulatedProcess client, int nodeIndex, long commitMillis) {
    int primaryIndex = findPrimary(client);
    if (primaryIndex < 0
        || !servesReads(client, nodeIndex)
        || !nodes[primaryIndex].isLinked(nodes[nodeIndex])) {
      return false;
    }
    copyLog(nodes[nodeIndex]);
    return nodeIndex != defectiveNodeIndex
        || (!isStalled() && commitMillis <= simulator.getNowMillis() - lagMillis);
  }

  /** Gives every node the lists of another run, which has used the same keys. */
  void replaceData() {
    simulator.addTrace("the data of cluster %d is replaced".formatted(clusterIndex + 1));
    dataReplaced = true;
    boolean isEmpty = simulator.drawBoolean(0.5);
    log.removeIf(entry -> isEmpty || KeyLayout.isMarkerKey(entry.key()));
    log.replaceAll(entry -> new Entry(entry.key(), entry.value() + (1 << 30), 0, false));
    hiddenValuesByKey.clear();
    replicas.forEach(replica -> replica.truncateLog(log.size()));
  }

  /** Lets {@code node} fetch what its peers have stored. */
  void copyLog(SimulatedNode node) {
    SimulatedReplica replica = replicas.get(node.index);
    for (int index = 0; index < nodeCount && replica.storedCount < log.size(); index++) {
      if (node.isLinked(nodes[index])) {
        replica.storedCount = Math.max(replica.storedCount, replicas.get(index).storedCount);
      }
    }
  }

  private boolean answers(SimulatedProcess client, int nodeIndex) {
    return client.canReach(nodes[nodeIndex])
        && nodes[nodeIndex].isServing()
        && !(nodeIndex == defectiveNodeIndex
            && client.machine.equals(cutOffMachine)
            && !client.machine.equals(nodes[nodeIndex].machine));
  }

  boolean hasQuorum(int nodeIndex) {
    int count = 0;
    for (SimulatedNode peer : nodes) {
      count += nodes[nodeIndex] != null && nodes[nodeIndex].isLinked(peer) ? 1 : 0;
    }
    return 2 * count > nodeCount;
  }

  /** Answers a readiness check of the harness. */
  boolean checkReadiness(SimulatedProcess client, int nodeIndex) {
    boolean ready = isReady(client, nodeIndex);
    if (ready) {
      nodes[nodeIndex].markChecked();
    }
    return ready;
  }

  private boolean isReady(SimulatedProcess client, int nodeIndex) {
    return answers(client, nodeIndex) && hasQuorum(nodeIndex);
  }

  /** Returns the index of the node that commits for {@code client}, or -1. */
  int findPrimary(SimulatedProcess client) {
    for (int index = 0; index < Math.max(1, defectiveNodeIndex); index++) {
      if (isReady(client, index)) {
        return index;
      }
    }
    return -1;
  }

  boolean setUpTables(SimulatedProcess client) {
    boolean available = findPrimary(client) >= 0;
    assertThat(available && hasWorkloadData)
        .as("the harness sets up a database that has data")
        .isFalse();
    if (available) {
      log.clear();
      replicas.forEach(replica -> replica.truncateLog(0));
    }
    return available;
  }

  /** Runs a transaction through an ordinary client. */
  Reply executeTransaction(
      SimulatedProcess client, List<MicroOperation> operations, boolean isWorkload) {
    int primaryIndex = findPrimary(client);
    assertThat(
            dataReplaced
                && primaryIndex >= 0
                && !operations.stream().allMatch(MicroOperation.Read.class::isInstance))
        .as("the harness appends to another run's data")
        .isFalse();
    boolean isDefectDue = isWorkload && isDefectDue();
    if (isDefectDue && primaryIndex >= 0) {
      startLastingDefect();
      primaryIndex = findPrimary(client);
    }
    if (primaryIndex < 0 || refusesAppends || (isWorkload && isRefused(operations))) {
      return new Reply(Outcome.FAIL, operations, 0);
    }
    if (hasOccurred(DatabaseDefect.HANGS)) {
      return new Reply(Outcome.INDETERMINATE, operations, primaryIndex);
    }
    Outcome outcome = simulator.drawBoolean(0.03) ? Outcome.INDETERMINATE : Outcome.OK;
    if (isDefectDue && defect == DatabaseDefect.ANOMALY) {
      outcome = Outcome.FAIL;
    }
    if (!isWorkload && reads.firstReadMillis >= 0 && unansweredConfirmationCount > 0) {
      unansweredConfirmationCount--;
      outcome = Outcome.INDETERMINATE;
    }
    SimulatedReplica primary = replicas.get(primaryIndex);
    copyLog(nodes[primaryIndex]);
    primary.applyEntries(log, Long.MAX_VALUE);
    List<Entry> entries = new ArrayList<>();
    List<MicroOperation> results = new ArrayList<>();
    for (MicroOperation operation : operations) {
      long key = operation.key();
      if (operation instanceof MicroOperation.Append append) {
        entries.add(
            new Entry(key, append.value(), simulator.getNowMillis(), outcome == Outcome.OK));
        results.add(append);
      } else {
        List<Long> values = new ArrayList<>(primary.readList(key));
        entries.stream().filter(own -> own.key() == key).forEach(own -> values.add(own.value()));
        results.add(outcome == Outcome.OK ? createRead(key, values) : operation);
      }
    }
    // Without a read, the transaction is part of no cycle, so only the sweep can find the loss.
    if (isDefectDue
        && defect == DatabaseDefect.LOST_WRITE
        && outcome == Outcome.OK
        && entries.size() == operations.size()) {
      markDefect();
      lostEntries.addAll(entries);
    } else {
      commitEntries(nodes[primaryIndex], entries, isWorkload, isDefectDue);
    }
    if (outcome == Outcome.OK) {
      observeCommit(results, isWorkload, primaryIndex);
    }
    return new Reply(outcome, outcome == Outcome.OK ? results : operations, primaryIndex);
  }

  private void observeCommit(List<MicroOperation> results, boolean isWorkload, int nodeIndex) {
    boolean hasRead = results.stream().anyMatch(MicroOperation.Read.class::isInstance);
    boolean hasAppend = results.stream().anyMatch(MicroOperation.Append.class::isInstance);
    for (MicroOperation result : results) {
      switch (result) {
        case MicroOperation.Append(long key, long value) when isWorkload ->
            reads.addAcknowledgedAppend(key, value);
        case MicroOperation.Append append when !KeyLayout.isMarkerKey(append.key()) -> {
          Invariants.require(
              !hasRead || run.observer.clustersWithLoggedConfirmation.contains(clusterIndex),
              "a confirmation changes the data before a successor can know of it");
          reads.addCommit(simulator.getNowMillis(), append.key(), hasRead);
        }
        case MicroOperation.Append _ -> reads.isRepeated |= hasRead;
        case MicroOperation.Read(long key, List<Long> values, _) when !isWorkload && !hasAppend ->
            reads.addRead(simulator.getNowMillis(), nodeIndex, key, values);
        default -> {}
      }
    }
  }

  private boolean isRefused(List<MicroOperation> operations) {
    return hasOccurred(DatabaseDefect.COMMITS_ONLY_AT_FIRST)
        || (hasOccurred(DatabaseDefect.FAILS_READS)
            && operations.stream().anyMatch(MicroOperation.Read.class::isInstance));
  }

  private boolean isDefectDue() {
    return !hasDefectOccurred()
        && run.getPhase() == RunPhase.RUNNING
        && simulator.getNowMillis() - run.getStartMillis(RunPhase.RUNNING) >= defectDelayMillis;
  }

  private void startLastingDefect() {
    SimulatedNode node = nodes[defectiveNodeIndex];
    boolean isServing = node != null && node.isServing() && node.isKnownReady();
    switch (defect) {
      case COMMITS_ONLY_AT_FIRST,
          FAILS_READS,
          HANGS,
          STALLED_REPLICA,
          HIDES_LAST_APPENDS,
          REFUSES_READS ->
          markDefect();
      case LOGS_ERROR, LOGS_CRASH, LOSES_LOG_LINES -> {
        if (isServing) {
          markDefect();
        }
      }
      case NODE_HANGS -> {
        if (isServing) {
          markDefect();
          node.broken = true;
        }
      }
      case NONE -> {
        if (isServing && exitsNormally) {
          exitsNormally = false;
          node.exitWithoutRequest(NORMAL_EXIT_CODE);
        }
      }
      case NODE_EXIT -> {
        if (isServing) {
          markDefect();
          node.exitWithoutRequest(simulator.drawElement(EXIT_CODES));
        }
      }
      default -> {}
    }
  }

  private void commitEntries(
      SimulatedNode primary, List<Entry> entries, boolean isWorkload, boolean isDefectDue) {
    if (isDefectDue && defect == DatabaseDefect.ANOMALY) {
      markDefect();
      abortedEntries = entries;
    } else if (isDefectDue
        && defect == DatabaseDefect.DIVERGED_REPLICA
        && entries.getLast().acknowledged()) {
      markDefect();
      replicas.get(defectiveNodeIndex).skippedEntry = entries.getLast();
    }

    entries.forEach(entry -> hiddenValuesByKey.remove(entry.key()));
    if (releasesAllAppends && reads.firstReadMillis >= 0) {
      hiddenValuesByKey.clear();
    }
    if (isWorkload && hasOccurred(DatabaseDefect.HIDES_LAST_APPENDS)) {
      entries.forEach(entry -> hiddenValuesByKey.putIfAbsent(entry.key(), entry.value()));
    }
    hasWorkloadData |= isWorkload;
    log.addAll(entries);
    for (SimulatedNode peer : nodes) {
      if (primary.isLinked(peer)) {
        replicas.get(peer.index).storedCount = log.size();
      }
    }
  }

  /** Returns whether the node answers a read of {@code client}, itself or through the primary. */
  boolean servesReads(SimulatedProcess client, int nodeIndex) {
    return answers(client, nodeIndex)
        && !hasOccurred(DatabaseDefect.HANGS)
        && !isUnreadable(nodeIndex)
        && !(nodeIndex == defectiveNodeIndex && hasOccurred(DatabaseDefect.REFUSES_READS));
  }

  /** Returns whether the next read of the sweep times out, whichever node it is for. */
  boolean drawReadTimeout() {
    boolean timesOut = readTimeoutCount > 0 && simulator.secondaryRandom.nextDouble() < 0.3;
    readTimeoutCount -= timesOut ? 1 : 0;
    return timesOut;
  }

  boolean isUnreadable(int nodeIndex) {
    return (hasUnreadableNode && nodeIndex == defectiveNodeIndex)
        || (readableNodeIndex >= 0 && nodeIndex != readableNodeIndex);
  }

  /** Reads one node's own copy. Returns empty if that node does not answer. */
  Optional<List<MicroOperation>> readPinned(
      SimulatedProcess client, int nodeIndex, List<Long> keys) {
    if (!servesReads(client, nodeIndex)) {
      return Optional.empty();
    }
    if (publishMillis < 0
        && run.getPhase().compareTo(RunPhase.RUNNING) > 0
        && reads.firstCommitMillis >= 0) {
      publishMillis = simulator.getNowMillis() + publishDelayMillis;
      hiddenKeyCount =
          (int)
              log.stream()
                  .filter(
                      entry -> Objects.equals(hiddenValuesByKey.get(entry.key()), entry.value()))
                  .filter(entry -> entry.acknowledged() || readHiddenValues.contains(entry.value()))
                  .count();
    }
    List<MicroOperation> results =
        keys.stream().map(key -> createRead(key, readOwnList(nodeIndex, key))).toList();
    observeCommit(results, false, nodeIndex);
    return Optional.of(results);
  }

  private List<Long> readOwnList(int nodeIndex, long key) {
    long maxCommitMillis = Long.MAX_VALUE;
    if (nodeIndex == defectiveNodeIndex) {
      if (SimulatedRun.findKeyIndex(key) < emptiedKeyCount) {
        return List.of();
      }
      maxCommitMillis = isStalled() ? defectMillis - 1 : simulator.getNowMillis() - lagMillis;
    }
    SimulatedReplica replica = replicas.get(nodeIndex);
    replica.applyEntries(log, maxCommitMillis);
    List<Long> values = replica.readList(key);
    if (simulator.getNowMillis() < publishMillis || stalenessMillis > 0) {
      long publishedMillis =
          stalenessMillis > 0
              ? simulator.getNowMillis() - stalenessMillis
              : computePublishedMillis();
      values =
          values.subList(
              0,
              (int)
                  Math.min(
                      values.size(),
                      log.stream()
                          .filter(
                              entry ->
                                  entry.key() == key && entry.commitMillis() <= publishedMillis)
                          .count()));
    }
    return values.stream().takeWhile(value -> !value.equals(hiddenValuesByKey.get(key))).toList();
  }

  private MicroOperation createRead(long key, List<Long> values) {
    Invariants.require(
        !dataReplaced || KeyLayout.isMarkerKey(key), "the harness sweeps another run's data");
    abortedValueRead |=
        abortedEntries.stream()
            .anyMatch(entry -> entry.key() == key && values.contains(entry.value()));
    values.stream()
        .filter(value -> value.equals(hiddenValuesByKey.get(key)))
        .forEach(readHiddenValues::add);
    return new MicroOperation.Read(key, values);
  }
}
