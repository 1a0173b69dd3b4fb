package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.api.Node;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys.Page;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.coordinator.supervisor.WorkerSlot;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.NodeState;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeyLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The end of a run for one cluster. It never blocks, so no cluster delays another. A deadline has
 * passed only for a pass of reads that began after it, so a slow pass never shortens the database's
 * time to catch up. Owned by the event loop.
 */
public final class ClusterSweep {
  /** The steps, in order. {@code LIST}, {@code CONVERGE} and {@code CONFIRM} may repeat. */
  public enum State {
    /** Waits for the cluster's faults to heal, and for its workers to stop. */
    HEAL,
    /** Only under {@code isoproof heal}: reads the run's marker on every node. */
    MARKER,
    /** Waits until an append commits. */
    PROBE,
    SETTLE,
    /** Reads every key on every node, unless the test reads each older key on only one. */
    READ,
    /** Asks the checker for keys of which some read lacks a committed append. */
    LIST,
    /** Rereads those keys on every node. */
    CONVERGE,
    /** Appends to keys that are incomplete on every node, which tells loss from lag. */
    CONFIRM,
    /** Replaces {@code PROBE} in a repeated sweep, where an append could release missing ones. */
    FINAL_PROBE,
    DONE,
    FAILED
  }

  /** How long workers may take to stop, beyond the timeout of their last transactions. */
  private static final long STOP_TIMEOUT_MILLIS = 10_000;

  private static final long MIN_PASS_DELAY_MILLIS = 250;

  /** Limits how fast the rereads of many keys grow the history. */
  private static final long READS_PER_DELAY_MILLISECOND = 10;

  /** Bounds the size of a request and of its result. */
  private static final int MAX_READ_KEY_COUNT = 25_000;

  /** Ends the sweep of a cluster whose readable nodes or worker processes keep changing. */
  private static final int MAX_RESTART_COUNT = 5;

  /** Only a confirmed key has a provable loss, and a report has a proof for each large incident. */
  private static final int EXAMPLE_COUNT = 32;

  /** The last confirmation takes more, because no append can appear on its own after it. */
  private static final int LAST_EXAMPLE_COUNT = 1_000;

  private static final String NO_NODE_ANSWERS = " has no node that answers every read";

  private final RunContext context;
  private final Supervisors supervisors;
  private final TestConfiguration.Timeouts timeouts;
  private final SweepPlan plan;
  private final int clusterIndex;
  private final String name;
  private final KeySelection.Marker marker;
  private final long abortMillis;
  private final Duration settleTime;
  private final List<SweptNode> nodes = new ArrayList<>();
  private final WorkerTasks tasks;
  private final PendingReads reads;
  private final NodeExemptions exemptions;
  private final KeyListing listing;
  private State state = State.HEAL;
  private long stateStartMillis;
  private Supplier<Optional<InvocationCounts>> recordedCounts = Optional::empty;
  private OptionalLong readStartMillis = OptionalLong.empty();

  /** Set until the first reread, whose appends have been missing since the end of READ. */
  private OptionalLong readEndMillis = OptionalLong.empty();

  private OptionalLong passStartMillis = OptionalLong.empty();
  private long nextPassMillis;
  private long keyCount;
  private int restartCount;
  private boolean hasProbeCommitted;
  private boolean needsFinalProbe;

  /**
   * Set while every node has timed out and none answers for a key. From this time on, only the keys
   * that a node has served before are reread.
   */
  private long silenceDeadlineMillis = Long.MAX_VALUE;

  private IncompleteLists lists =
      new IncompleteLists(new Page(List.of(), List.of(), Map.of(), null), List.of());
  private long missingCount;

  /** When the effects of the last confirming append have had the time to settle. */
  private long settledMillis = Long.MIN_VALUE;

  /** The appends that every node still lacked after that time, or 0 until all have answered. */
  private long settledMissingCount;

  private long recoveryDeadlineMillis = Long.MAX_VALUE;
  private long rereadDeadlineMillis;
  private @Nullable Long missingKey;
  private @Nullable Long lostKey;
  private @Nullable Long revealedKey;
  private List<Status> loggedStatuses;
  private BooleanSupplier isLogDurable = () -> true;
  private boolean prevented;

  public ClusterSweep(
      RunContext context, Supervisors supervisors, SweepPlan plan, int clusterIndex) {
    this.context = context;
    this.supervisors = supervisors;
    this.plan = plan;
    TestConfiguration configuration = context.getConfiguration();
    timeouts = configuration.timeouts();
    this.clusterIndex = clusterIndex;
    var database = context.getConfiguration().database();
    name = database.namesClusters() ? database.formatClusterName(clusterIndex) : "the database";
    marker =
        new KeySelection.Marker(KeyLayout.computeMarkerKey(clusterIndex, context.run().runId()));
    abortMillis = 2L * configuration.workload().options().timeoutMillis();
    // If dirty reads are permitted, the server must also have ended every abandoned transaction.
    boolean forbidsDirtyReads =
        configuration.consistencyModels().stream()
            .anyMatch(model -> model.forbids(AnomalyType.G1A));
    settleTime = timeouts.settle().plusMillis(forbidsDirtyReads ? 0 : abortMillis);
    for (Node node : context.database().getAssignment().listNodes(clusterIndex)) {
      nodes.add(new SweptNode(context, supervisors.nodes(), nodes.size(), node.name()));
    }
    loggedStatuses = listStatuses();
    tasks = new WorkerTasks(context, supervisors.workers(), clusterIndex);
    reads = new PendingReads(nodes, tasks, plan, clusterIndex);
    exemptions = new NodeExemptions(context, supervisors, clusterIndex, nodes);
    listing = new KeyListing(plan, clusterIndex);
    stateStartMillis = context.getClockMillis();
  }

  /** Keeps what a predecessor has seen. An unfinished sweep repeats its steps nevertheless. */
  public void restoreEvidence(ClusterSwept logged) {
    for (int index = 0; index < logged.nodes().size(); index++) {
      NodeResult result = logged.nodes().get(index);
      if (result.status() == Status.FAILED) {
        nodes.get(index).setStatus(result.status(), result.detail());
      } else if (result.status() == Status.LAGGING) {
        nodes.get(index).recordLag(result.detail());
      }
    }
    hasProbeCommitted = logged.hasProbeCommitted();
    lostKey = logged.lostKey();
    revealedKey = logged.revealedKey();
    if (logged.failure() == null) {
      restoreResult(logged);
    }
  }

  /** Keeps a predecessor's finished result, unless the exemption of one of its nodes ends. */
  private void restoreResult(ClusterSwept logged) {
    for (SweptNode node : nodes) {
      NodeResult result = logged.nodes().get(node.index);
      if (logged.lostNodes().contains(node.name)) {
        node.deactivateAsLost();
      } else if (result.status() == Status.STUCK) {
        node.deactivate(result.status(), result.detail());
      }
    }
    state = State.DONE;
  }

  public boolean hasReached(State other) {
    return state.compareTo(other) >= 0;
  }

  /** Returns whether it failed for a lack of recorders, workers or a checker, which may return. */
  public boolean wasPrevented() {
    return prevented;
  }

  /** Takes every step that is possible now. */
  public void advanceState() {
    tasks.pollTasks();
    for (State previous = null; state != previous && !hasReached(State.DONE); ) {
      previous = state;
      if (state != State.HEAL) {
        exemptions.exemptNodes();
        if (!hasAwaitedNode()
            && !exemptions.listReturnedNodes().isEmpty()
            && restartCount++ < MAX_RESTART_COUNT) {
          restartSweep();
        }
      }
      findFailure().ifPresentOrElse(this::finishSweep, this::takeStep);
    }
    if (needsRepetition()) {
      restartSweep(); // A pass needs evidence from every node that is not exempt in the end.
    }
    tasks.pollTasks();
  }

  /** Returns whether it has finished, but an exemption of one of its nodes has ended since. */
  public boolean needsRepetition() {
    return state == State.DONE && !exemptions.listReturnedNodes().isEmpty();
  }

  private void restartSweep() {
    exemptions.listReturnedNodes().forEach(SweptNode::reactivate);
    nodes.forEach(SweptNode::restartPages);
    tasks.cancelTasks();
    passStartMillis = OptionalLong.empty();
    recoveryDeadlineMillis = Long.MAX_VALUE;
    silenceDeadlineMillis = Long.MAX_VALUE;
    enterState(State.HEAL);
    logEvidence();
  }

  private void takeStep() {
    switch (state) {
      case HEAL -> pollHeals();
      case PROBE -> pollProbe();
      case SETTLE -> pollSettling();
      case MARKER, READ, CONVERGE -> pollReads();
      case LIST -> pollPage();
      case CONFIRM -> pollConfirmation();
      case FINAL_PROBE -> pollFinalProbe();
      case DONE, FAILED -> throw new IllegalStateException("the sweep is " + state);
    }
  }

  private Optional<String> findFailure() {
    Optional<String> failure =
        switch (state) {
          case HEAL, DONE, FAILED ->
              Optional.of(name + " did not start")
                  .filter(_ -> !context.clusters().isStarted(clusterIndex));
          case PROBE, FINAL_PROBE -> findCommitFailure("never committed after the last heal");
          case CONFIRM -> findCommitFailure("did not commit the appends that tell loss from lag");
          case SETTLE ->
              findTimeout(
                      timeouts.recorderMajority().plus(settleTime),
                      "got no key count from the recorders")
                  .filter(
                      _ ->
                          recordedCounts.get().isEmpty()
                              || !plan.hasChosenOlderKeys()
                              || !isLogDurable.getAsBoolean());
          case LIST -> findTimeout(timeouts.check(), "got no keys to reread from a checker");
          case MARKER, READ, CONVERGE ->
              findTimeout(
                  timeouts.sweep().plus(timeouts.recovery()).plus(timeouts.resolveReread()),
                  "did not finish the sweep's reads");
        };
    return supervisors
        .recorders()
        .findRecordingFailure()
        .or(() -> listActiveNodes().isEmpty() ? Optional.of(name + NO_NODE_ANSWERS) : failure)
        .or(this::findWorkerLoss);
  }

  /** A run waits for a worker machine only while its verdict depends on the sweep. */
  private Optional<String> findWorkerLoss() {
    return !supervisors.checker().listAnomalyTypes().isEmpty()
            && supervisors.workers().hasLostAllMachines(clusterIndex)
        ? Optional.of(name + " had no worker process, because all worker machines are lost")
        : Optional.empty();
  }

  private Optional<String> findCommitFailure(String problem) {
    return hasLostMajority()
        ? findTimeout(
            Duration.ofMillis(WorkerSlot.STALL_TIMEOUT_MILLIS + abortMillis),
            "lost most of its machines and " + problem)
        : findTimeout(timeouts.recovery(), problem);
  }

  private Optional<String> findTimeout(Duration timeout, String problem) {
    if (getStateMillis() <= timeout.toMillis()) {
      return Optional.empty();
    }
    String cause = tasks.lacksProcess() ? "had no worker process" : problem;
    return Optional.of("%s %s (waited %s)".formatted(name, cause, formatDuration(timeout)));
  }

  private void pollHeals() {
    if ((supervisors.faults().isClusterSettled(clusterIndex)
            || getStateMillis() > supervisors.faults().computeHealTimeout().toMillis())
        && (tasks.haveProcessesStopped() || getStateMillis() > abortMillis + STOP_TIMEOUT_MILLIS)) {
      plan.requestDigests();
      enterState(context.host().isFinishRequested() ? State.MARKER : State.PROBE);
      reads.replaceReads(List.of(marker), List.of(), (_, _, _, length) -> length > 0);
    }
  }

  private void pollProbe() {
    needsFinalProbe = hasProbeCommitted;
    if (needsFinalProbe) {
      startSettling();
    } else if (!tasks.hasTasks()) {
      tasks.addTask(
          taskId -> new WorkerRequest.AppendAndRead(taskId, List.of()),
          Set.of(),
          (_, _) -> {
            hasProbeCommitted = true;
            logEvidence();
            startSettling();
            plan.printProgress(
                "the database commits; waiting %s for it to settle", formatDuration(settleTime));
          });
    }
  }

  /** Appends to the marker's key and reads it, because no later step would read a live key. */
  private void pollFinalProbe() {
    if (!tasks.hasTasks()) {
      tasks.addTask(
          taskId -> new WorkerRequest.AppendAndRead(taskId, List.of(marker.key())),
          Set.of(),
          (_, _) -> {
            finishRereads();
          });
    }
  }

  private void startSettling() {
    enterState(State.SETTLE);
    recordedCounts = supervisors.recorders().requestInvocationCounts();
  }

  private void pollSettling() {
    if (tasks.mayRunCancelledTask(abortMillis + STOP_TIMEOUT_MILLIS)) {
      enterState(State.SETTLE); // Another process's probe may still commit, and must settle too.
      return;
    }
    Optional<InvocationCounts> recorded = recordedCounts.get();
    // LIST needs the checker anyway, and lists instead of digests would delay it further.
    Duration delay = plan.hasDigests() ? settleTime : settleTime.plus(timeouts.check());
    if (recorded.isEmpty()
        || !plan.hasChosenOlderKeys()
        || getStateMillis() < delay.toMillis()
        || !isLogDurable.getAsBoolean()) {
      return;
    }
    // A commit that was recorded after the last listing would look like a lost write.
    supervisors.recorders().closeWorkerStreams(tasks.listUnstoppedStreamIds());
    // This bounds every worker's counts, and with them the keys that the run can have used.
    InvocationCounts counts =
        recorded
            .get()
            .mergeCounts(
                InvocationCounts.divideSum(
                    supervisors.workers().getInvocationTotal(), recorded.get().countByKeySpace()));
    List<KeySelection> keys = new ArrayList<>(List.of(marker));
    int shareCount = reads.getParallelism();
    IntStream.range(0, shareCount)
        .forEach(index -> keys.add(plan.selectRecentKeys(counts, index, shareCount)));
    reads.replaceReads(keys, plan.listOlderRanges(), (_, _, _, _) -> true);
    nodes.forEach(node -> node.readKeyCount = 0);
    keyCount = plan.keyLayout.countKeys(counts);
    enterState(State.READ);
    readStartMillis = OptionalLong.of(stateStartMillis);
  }

  /** Starts a pass over the pending reads, or evaluates the one that has ended. */
  private void pollReads() {
    long nowMillis = context.getClockMillis();
    nodes.stream()
        .filter(node -> node.hasUnansweredRead() || node.canCatchUp())
        .forEach(node -> node.sampleSilence(mayLackQuorum(node)));
    if (tasks.hasTasks() || nowMillis < nextPassMillis) {
      return;
    }
    if (passStartMillis.isEmpty()) {
      passStartMillis = OptionalLong.of(nowMillis);
      lists.startPass();
      reads.startPass(listing.getConfirmingValues());
      return;
    }
    long startMillis = passStartMillis.getAsLong();
    passStartMillis = OptionalLong.empty();
    listActiveNodes().forEach(node -> node.finishPass(startMillis, tasks, hasAnsweringPeer(node)));
    deactivateSilentNodes();
    if (state == State.CONVERGE) {
      nodes.forEach(node -> recordLag(node, isLagOverdue(node, startMillis)));
      recordMissingAppends(startMillis);
    }
    if (!loggedStatuses.equals(listStatuses())) {
      logEvidence();
    }
    nextPassMillis =
        LongStream.of(rereadDeadlineMillis, recoveryDeadlineMillis)
            .filter(deadlineMillis -> deadlineMillis > startMillis)
            .reduce(
                nowMillis
                    + MIN_PASS_DELAY_MILLIS
                    + reads.countListedKeys() / READS_PER_DELAY_MILLISECOND,
                Math::min);
    if (!listActiveNodes().isEmpty()) {
      evaluatePass(startMillis);
    }
  }

  private boolean hasAnsweringPeer(SweptNode node) {
    return nodes.stream()
        .anyMatch(
            other -> other.index != node.index && other.isAwaited() && !other.hasUnansweredRead());
  }

  /** Returns whether half of the nodes are lost or interrupted, or are peers that a fault holds. */
  private boolean mayLackQuorum(SweptNode node) {
    NodeSupervisor supervisor = supervisors.nodes();
    long absentCount =
        nodes.stream()
            .filter(
                other ->
                    supervisor.isNodeLost(other.name)
                        || supervisor.isInterrupted(other.name)
                        || (other.index != node.index
                            && supervisor.getTimeline().getState(other.name) == NodeState.HELD))
            .count();
    return 2 * absentCount >= nodes.size();
  }

  /**
   * Ends the reads on each node that has timed out and answers for no key of this step. If no node
   * answers for a page, its keys may be the cause, unless a node has served one of them before.
   */
  private void deactivateSilentNodes() {
    if (state == State.CONVERGE
        && listActiveNodes().stream().noneMatch(node -> node.hasAnsweredKey)) {
      if (!hasAwaitedNode()) {
        silenceDeadlineMillis =
            Math.min(
                silenceDeadlineMillis, context.getClockMillis() + timeouts.recovery().toMillis());
      }
      if (context.getClockMillis() < silenceDeadlineMillis
          || !lists.lacksRereadOfServedKey()
          || retriesServedKeys()) {
        return;
      }
    }
    silenceDeadlineMillis = Long.MAX_VALUE;
    nodes.forEach(SweptNode::deactivateIfSilent);
  }

  /** After every node has timed out, a transient failure must not hide an incomplete list. */
  private boolean retriesServedKeys() {
    return !hasAwaitedNode()
        && getStateMillis() < timeouts.recovery().toMillis()
        && lists.lacksRereadOfServedKey();
  }

  private void evaluatePass(long startMillis) {
    List<SweptNode> pendingNodes = reads.listPendingNodes();
    // After the deadline, a node that lags has failed, unless its reads are routed to another.
    boolean awaitsNode =
        pendingNodes.stream()
            .anyMatch(
                node ->
                    node.hasUnansweredRead()
                        || (node.canCatchUp() && !isLagOverdue(node, startMillis)));
    // Older keys may be pending on no particular node.
    boolean awaitsAnyNode =
        !reads.isFinished()
            && nodes.stream().filter(SweptNode::isAwaited).allMatch(SweptNode::hasUnansweredRead);
    if ((awaitsNode || awaitsAnyNode) && hasLostMajority()) {
      finishSweep(name + " lost most of its machines, and the others do not answer completely");
    } else if (state == State.MARKER && reads.isFinished()) {
      enterState(State.PROBE);
    } else if (state == State.MARKER
        && startMillis - stateStartMillis >= timeouts.recovery().toMillis()) {
      handleMissingMarker(pendingNodes);
    } else if (state == State.READ && reads.isFinished()) {
      enterState(State.LIST);
      readEndMillis = OptionalLong.of(stateStartMillis);
      listing.startListing();
    } else if (state == State.CONVERGE
        && !awaitsNode
        && missingKey == null
        && !retriesServedKeys()) {
      finishPage();
    } else if (state == State.CONVERGE
        && !awaitsNode
        && missingKey != null
        && startMillis >= rereadDeadlineMillis) {
      startConfirmation();
    }
  }

  /**
   * The append can repair a replica, so it waits for those that lag and for a read of those that
   * are no longer exempt, and is logged first.
   */
  private void startConfirmation() {
    if (!exemptions.listReturnedNodes().isEmpty() && restartCount++ < MAX_RESTART_COUNT) {
      restartSweep();
    } else {
      enterState(State.CONFIRM);
      revealedKey = missingKey;
      logEvidence();
    }
  }

  /**
   * The data is this run's if most nodes have the marker. Half suffice if agents have verified the
   * nodes' directories. The others have diverged, and are not read in case their data is foreign.
   */
  private void handleMissingMarker(List<SweptNode> pendingNodes) {
    List<SweptNode> unmarkedNodes =
        pendingNodes.stream().filter(node -> !node.hasUnansweredRead()).toList();
    if (unmarkedNodes.isEmpty()) {
      return;
    }
    List<SweptNode> markedNodes =
        nodes.stream().filter(node -> node.isAwaited() && !pendingNodes.contains(node)).toList();
    int minMarkedCount =
        unmarkedNodes.size() + (context.getConfiguration().database().managesNodes() ? 0 : 1);
    if (markedNodes.size() >= minMarkedCount) {
      String detail =
          "lacks the run's marker, which %s has, after %s"
              .formatted(markedNodes.getFirst().name, formatDuration(timeouts.recovery()));
      unmarkedNodes.forEach(node -> node.deactivate(Status.FAILED, detail));
      logEvidence();
    } else {
      finishSweep(
          unmarkedNodes.getFirst().name
              + " lacks the run's marker, so "
              + (markedNodes.isEmpty() ? "" : "it has stopped replicating or ")
              + "its data is not this run's");
    }
  }

  private void pollPage() {
    if (listing.hasAnswer()) {
      listing
          .findPage()
          .ifPresentOrElse(
              this::startRereads,
              () -> finishSweep("no checker with the whole history listed the keys to reread"));
    }
  }

  private void startRereads(Page page) {
    lists = new IncompleteLists(page, nodes);
    boolean readsOnlyServedKeys = context.getClockMillis() >= silenceDeadlineMillis;
    // A worker gives up on a node after a series of failures, so the served keys come first.
    List<KeySelection.Listed> selections =
        (readsOnlyServedKeys ? Stream.of(true) : Stream.of(true, false))
            .flatMap(
                isServed ->
                    lists.selectKeys(isServed).stream()
                        .gather(Gatherers.windowFixed(MAX_READ_KEY_COUNT)))
            .map(KeySelection.Listed::new)
            .toList();
    if (!listing.addPage(page) || selections.isEmpty()) {
      continueListing();
      return;
    }
    plan.printProgress(
        "rereading up to %d keys for which a node lacks a committed append", page.keys().size());
    enterState(State.CONVERGE);
    missingCount = Long.MAX_VALUE;
    settledMissingCount = 0;
    recoveryDeadlineMillis =
        Math.min(recoveryDeadlineMillis, stateStartMillis + timeouts.recovery().toMillis());
    reads.replaceReads(selections, List.of(), lists::recordRead);
  }

  private void finishPage() {
    nodes.forEach(SweptNode::finishPage);
    continueListing();
  }

  private void continueListing() {
    if (listing.requestNextPage(listActiveNodes().stream().allMatch(SweptNode::canPass))) {
      enterState(State.LIST);
    } else if (needsFinalProbe && hasAwaitedNode()) {
      enterState(State.FINAL_PROBE);
    } else {
      finishRereads();
    }
  }

  private void finishRereads() {
    if (revealedKey == null) {
      finishWithStatus(Status.PASSED, "lacks no append");
    } else {
      finishWithStatus(
          Status.NOT_CHECKED,
          "lacked an append of key %d until a write to it, and none appeared on its own"
              .formatted(revealedKey));
    }
  }

  private boolean isLagOverdue(SweptNode node, long passStartMillis) {
    return passStartMillis >= node.computeLagDeadlineMillis(recoveryDeadlineMillis);
  }

  /** Judges every node, because one that is no longer read may have served an earlier read. */
  private void recordLag(SweptNode node, boolean isOverdue) {
    List<Long> keys = lists.listLaggingKeys(node.index);
    node.recordLag(keys.isEmpty() ? null : describeLag(keys, false));
    if (isOverdue
        && !keys.isEmpty()
        && node.isActive()
        && !node.hasUnansweredRead()
        && lists.hasServedIncompleteList(node.index)) {
      node.setStatus(Status.FAILED, describeLag(keys, true));
    }
  }

  private void recordMissingAppends(long passStartMillis) {
    missingKey = lists.listMissingKeys().stream().findFirst().orElse(null);
    long count = lists.countMissingAppends();
    if (count < settledMissingCount) {
      revealedKey = null; // Appends have appeared on their own, and no write released them.
    }
    if (passStartMillis >= settledMillis
        && nodes.stream().filter(SweptNode::isAwaited).noneMatch(SweptNode::hasUnansweredRead)) {
      if (revealedKey != null && count > 0 && settledMissingCount == 0) {
        plan.printProgress("every node still lacks %d appends after the confirmation", count);
      }
      settledMissingCount = count;
    }
    if (count < missingCount) {
      missingCount = count;
      rereadDeadlineMillis =
          readEndMillis.orElse(context.getClockMillis()) + timeouts.resolveReread().toMillis();
      readEndMillis = OptionalLong.empty();
    }
  }

  private String describeLag(List<Long> keys, boolean isOverdue) {
    return "lacks committed appends of at least %d keys, such as key %d%s"
        .formatted(
            keys.size(),
            keys.getFirst(),
            isOverdue ? ", after " + formatDuration(timeouts.recovery()) : "");
  }

  private void pollConfirmation() {
    if (tasks.hasTasks() || !isLogDurable.getAsBoolean()) {
      return;
    }
    boolean isOverdue = stateStartMillis >= recoveryDeadlineMillis;
    List<Long> missingKeys = lists.listMissingKeys();
    // While there is time, half of the keys stay untouched, so that they can appear on their own.
    List<Long> keys =
        isOverdue
            ? lists.selectKeysEvenly(LAST_EXAMPLE_COUNT)
            : lists.selectKeysByMissingAppends(
                Math.min(EXAMPLE_COUNT, Math.ceilDiv(missingKeys.size(), 2)));
    int count = keys.size();
    tasks.addTask(
        taskId -> new WorkerRequest.AppendAndRead(taskId, keys, listing.getConfirmingValues()),
        Set.of(),
        (result, origin) -> {
          int lostCount = 0;
          for (int index = 0; index < count; index++) {
            long key = keys.get(index);
            if (lists.recordConfirmation(key, result.listLengths().get(index))) {
              lostKey = key;
              lostCount++;
            }
            listing.addConfirmedKey(
                key, lists.getExpectedLength(key), result.appendedValues().get(index));
          }
          settledMillis = context.getClockMillis() + timeouts.settle().toMillis();
          settledMissingCount = 0;
          context.printMessage(
              "appending to %d keys that are incomplete on every node confirmed a loss in %d"
                  .formatted(count, lostCount));
          if (lostCount > 0) {
            // With or without a proof the run cannot pass, whatever further keys show.
            revealedKey = null;
            finishAfterLoss();
          } else if (!origin.isOnlyProcess() && restartCount++ < MAX_RESTART_COUNT) {
            // The other process's appends may make up for lost ones. A new listing expects them.
            restartSweep();
          } else if (isOverdue) {
            nodes.forEach(node -> recordLag(node, false));
            listActiveNodes()
                .forEach(node -> node.setStatus(Status.FAILED, describeLag(missingKeys, true)));
            logEvidence();
            finishPage();
          } else {
            // The other keys now have all the remaining time to appear on their own.
            enterState(State.CONVERGE);
            missingCount = lists.countMissingAppends();
            rereadDeadlineMillis = recoveryDeadlineMillis;
          }
        });
  }

  private void finishAfterLoss() {
    Status status = listing.isOnLastPage() ? Status.PASSED : Status.NOT_CHECKED;
    for (SweptNode node : listActiveNodes()) {
      if (lists.isBehindOtherNode(node.index)) {
        node.setStatus(Status.NOT_CHECKED, "was last read with fewer appends than another node");
      } else {
        node.setStatus(status, "lacks the same appends as the other nodes");
      }
    }
    finishJudgedSweep();
  }

  private void enterState(State next) {
    state = next;
    stateStartMillis = context.getClockMillis();
    nextPassMillis = stateStartMillis;
  }

  /** Logs an unfinished result, so that a successor knows what it may no longer be able to see. */
  private void logEvidence() {
    loggedStatuses = listStatuses();
    logResult("the run ended before the final sweep of " + name + " did");
    isLogDurable = context.log().createDurabilityCondition();
  }

  private void finishWithStatus(Status status, String detail) {
    listActiveNodes().forEach(node -> node.setStatus(status, detail));
    finishJudgedSweep();
  }

  private void finishJudgedSweep() {
    finishSweep(hasAwaitedNode() ? null : name + NO_NODE_ANSWERS);
  }

  private void finishSweep(@Nullable String failure) {
    boolean hasListingTimedOut =
        state == State.LIST && getStateMillis() > timeouts.check().toMillis();
    enterState(failure == null ? State.DONE : State.FAILED);
    tasks.cancelTasks();
    logResult(failure);
    if (failure != null) {
      context.printMessage("the final sweep failed: " + failure);
      prevented =
          context.clusters().isStarted(clusterIndex)
              && !supervisors.recorders().isAtSizeLimit()
              && (!supervisors.recorders().acceptsWorkers()
                  || (tasks.lacksProcess() && !listActiveNodes().isEmpty())
                  || supervisors.nodes().hasPortInUse(clusterIndex)
                  || hasListingTimedOut
                  || supervisors.checker().findReadyAgent().isEmpty());
    }
  }

  private void logResult(@Nullable String failure) {
    long durationMillis =
        context.getClockMillis() - readStartMillis.orElse(context.getClockMillis());
    List<NodeResult> results = nodes.stream().map(node -> node.createResult(keyCount)).toList();
    context
        .log()
        .appendRecord(
            new ClusterSwept(
                context.getWallTimeMillis(),
                clusterIndex,
                durationMillis,
                keyCount,
                results,
                exemptions.listLostNodes(),
                hasProbeCommitted,
                lostKey,
                revealedKey,
                failure));
  }

  private List<Status> listStatuses() {
    return nodes.stream().map(SweptNode::getLoggedStatus).toList();
  }

  private List<SweptNode> listActiveNodes() {
    return nodes.stream().filter(SweptNode::isActive).toList();
  }

  private boolean hasAwaitedNode() {
    return nodes.stream().anyMatch(SweptNode::isAwaited);
  }

  private boolean hasLostMajority() {
    return context.machines().hasLostMajority(clusterIndex, supervisors.nodes()::isNodeLost);
  }

  private long getStateMillis() {
    return context.getClockMillis() - stateStartMillis;
  }
}
