package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.log.ControlRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one run's recorders guarantee, without their protocol, which has a simulator of its own: a
 * client needs an active majority, an epoch fences earlier ones, and the seal closes all streams.
 */
final class SimulatedRecorders {
  /** How old the statuses and reports behind a move can be. */
  private static final long MAX_STATUS_AGE_MILLIS = 8_000;

  /** A recorder process. */
  final class RecorderProcess extends SimulatedProcess {
    /** Whether it starts a new incarnation at each tick, and so never becomes active. */
    boolean writesFail;

    private RecorderPlacement placement;
    private final RecorderLocation location;
    private final int powerLossCount;
    private long incarnation;
    private boolean complete;
    private boolean verified;
    private boolean active;
    private boolean hasSeal;
    private boolean workloadEnded;

    private RecorderProcess(SimulatedMachine machine, AgentRequest.StartRecorder request) {
      super(machine, request.name());
      placement = RecorderPlacement.parseAddresses(request.addresses());
      powerLossCount = machine.getPowerLossCount();
      location = placement.getLocation(request.index());
      incarnation =
          CrashVector.createInitial(1)
              .withNextIncarnation(0, location.epoch(), new Random(pid))
              .getIncarnation(0);
    }

    /** A recorder becomes active with a majority of active peers, or with all of its peers. */
    @Override
    void processTick() {
      if (writesFail) {
        incarnation++;
        active = false;
        return;
      }
      if (awaitsReplacedDisk(this)) {
        return;
      }
      active =
          active
              || isMajority(countReachable(this, peer -> peer.active))
              || countReachable(this, _ -> true) == processes.length;
      complete |= active;
      verified |= active;
      hasSeal |= sealed && active && hasMajority(this);
      if (active && hasActiveMajority()) {
        writers.removeIf(writer -> !writer.isAlive());
        writerExitMillis = Long.MAX_VALUE;
      } else if (writers.stream().anyMatch(writer -> !writer.isAlive())) {
        writerExitMillis = Math.min(writerExitMillis, simulator.getNowMillis());
      }
    }
  }

  /** How much longer than usual a control record takes to reach a majority. */
  int controlDelayMillis;

  /** How often a recorder was started at a location from which it had been moved. */
  int replacedRecorderStartCount;

  /** Whether no restarted recorder can verify its disk, as after a reboot or with an old disk. */
  boolean losesWatermarks;

  /**
   * Whether inactive recorders report a lost majority until a replacement reaches its first disk.
   */
  boolean needsReplacedDisk;

  /** What the recorders other than r1 hold if their disks are old, or else null. */
  Map<Integer, Long> oldDiskLengths;

  private final RecorderProcess[] processes;
  private final SimulatedHistory history;
  private final List<String> encodedRecords = new ArrayList<>();
  private final List<ControlRecord> records = new ArrayList<>();
  private final List<Long> epochStartMillis = new ArrayList<>();

  /** The current epoch's records that only a minority has. A successor may or may not read them. */
  private final List<String> minorityRecords = new ArrayList<>();

  private final Map<Integer, Long> lengthsByStream = new TreeMap<>();

  /**
   * The processes that have recorded, except those that exited before a majority was last active,
   * or that reported their final length.
   */
  private final Set<SimulatedProcess> writers = new HashSet<>();

  /** When the first of {@link #writers} exited. */
  private long writerExitMillis = Long.MAX_VALUE;

  private int epoch;
  private boolean workerStreamsClosed;
  private boolean sealed;
  private long batchCount;

  SimulatedRecorders(int recorderCount, SimulatedHistory history) {
    this.history = history;
    processes = new RecorderProcess[recorderCount];
  }

  SimulatedProcess startRecorder(SimulatedMachine machine, AgentRequest.StartRecorder request) {
    RecorderProcess started = new RecorderProcess(machine, request);
    RecorderProcess previous = processes[request.index()];
    if (previous == null || started.location.equals(previous.location)) {
      if (previous != null) {
        restoreState(started, previous);
      }
      processes[request.index()] = started;
    } else if (started.location.compareTo(previous.location) > 0) {
      processes[request.index()] = started;
      assertThat(
              epoch == 0
                  || isMajority((int) Stream.of(processes).filter(peer -> peer.complete).count()))
          .as("after the first record, a replacement leaves a majority of complete disks")
          .isTrue();
    } else {
      replacedRecorderStartCount++;
    }
    return started;
  }

  private boolean awaitsReplacedDisk(RecorderProcess recorder) {
    needsReplacedDisk &=
        recorder.location.epoch() == 0
            || recorder.machine.fleet.listProcesses(RecorderProcess.class).stream()
                .noneMatch(
                    other ->
                        other.name.equals(recorder.name)
                            && other.location.epoch() == 0
                            && recorder.canReach(other));
    return needsReplacedDisk && !recorder.active;
  }

  private void restoreState(RecorderProcess started, RecorderProcess previous) {
    started.complete = previous.complete;
    started.hasSeal = previous.hasSeal;
    started.verified =
        previous.verified
            && !previous.hasSeal
            && !losesWatermarks
            && started.powerLossCount == previous.powerLossCount;
    for (int index = 0; index < processes.length; index++) {
      RecorderLocation known = previous.placement.getLocation(index);
      if (known.epoch() > 0
          && processes[index] != null
          && known.equals(processes[index].location)) {
        started.placement = started.placement.mergeLocation(index, known);
      }
    }
  }

  RecorderPlacement exchangePlacement(SimulatedProcess client, RecorderPlacement placement) {
    return Stream.of(processes)
        .filter(client::canReach)
        .map(recorder -> recorder.placement)
        .reduce(placement, RecorderPlacement::merge);
  }

  /** Returns the placement of the recorders that got the proposal, if there are any. */
  Optional<RecorderPlacement> proposeLocation(
      SimulatedProcess client, int index, RecorderLocation location) {
    assertThat(
            sealed
                || isMajority(
                    (int)
                        Stream.of(processes)
                            .filter(
                                peer ->
                                    peer != null && peer.verified && !peer.equals(processes[index]))
                            .count())
                || client.simulator.getNowMillis() - MAX_STATUS_AGE_MILLIS < writerExitMillis)
        .as(
            "no recorder moves after a writer has exited without an active majority, unless its peers are verified")
        .isTrue();
    List<RecorderPlacement> replies = new ArrayList<>();
    for (int peer = 0; peer < processes.length; peer++) {
      if (peer != index && client.canReach(processes[peer])) {
        processes[peer].placement = processes[peer].placement.mergeLocation(index, location);
        replies.add(processes[peer].placement);
      }
    }
    return replies.stream().reduce(RecorderPlacement::merge);
  }

  private int countReachable(SimulatedProcess client, Predicate<RecorderProcess> condition) {
    int count = 0;
    for (RecorderProcess recorder : processes) {
      count += client.canReach(recorder) && condition.test(recorder) ? 1 : 0;
    }
    return count;
  }

  private boolean isMajority(int count) {
    return 2 * count > processes.length;
  }

  boolean hasMajority(SimulatedProcess client) {
    return isMajority(countReachable(client, recorder -> recorder.active));
  }

  boolean hasActiveMajority() {
    return isMajority(
        (int)
            Stream.of(processes)
                .filter(each -> each != null && each.isRunning() && each.active)
                .count());
  }

  boolean canReachAny(SimulatedProcess client) {
    return countReachable(client, _ -> true) > 0;
  }

  boolean acceptsBatches(SimulatedProcess worker) {
    return !workerStreamsClosed
        && isMajority(
            countReachable(worker, recorder -> recorder.active && !recorder.machine.diskFull));
  }

  void markWorkloadEnded(SimulatedProcess coordinator) {
    Stream.of(processes)
        .filter(coordinator::canReach)
        .forEach(recorder -> recorder.workloadEnded = true);
  }

  boolean announcesWorkloadEnd(SimulatedProcess worker) {
    return countReachable(worker, recorder -> recorder.active && recorder.workloadEnded) > 0;
  }

  /** The new coordinator has read the streams of earlier ones. */
  void replaceControlWriter(SimulatedProcess coordinator) {
    writers.removeIf(writer -> !(writer instanceof SimulatedWorker));
    writers.add(coordinator);
  }

  void addBatch(SimulatedWorker worker, long streamLength) {
    writers.add(worker);
    lengthsByStream.put(worker.streamId, streamLength);
    batchCount++;
  }

  void removeWriter(SimulatedWorker worker) {
    writers.remove(worker);
  }

  boolean verifyCopies(SimulatedProcess client, int excludedIndex, Map<Integer, Long> lengths) {
    Map<Integer, Long> storedLengths = oldDiskLengths == null ? lengthsByStream : oldDiskLengths;
    return isMajority(countReachable(client, peer -> !peer.equals(processes[excludedIndex])))
        && lengths.entrySet().stream()
            .allMatch(entry -> entry.getValue() <= storedLengths.getOrDefault(entry.getKey(), 0L));
  }

  Map<Integer, Long> getWorkerStreamLengths() {
    return Map.copyOf(lengthsByStream);
  }

  int getEpoch() {
    return epoch;
  }

  boolean areWorkerStreamsClosed() {
    return workerStreamsClosed;
  }

  boolean isSealed() {
    return sealed;
  }

  /** Returns the control records that a majority has. */
  List<ControlRecord> getRecords() {
    return records;
  }

  boolean hasEpochStarted(long fromMillis, long toMillis) {
    return epochStartMillis.stream().anyMatch(millis -> millis >= fromMillis && millis <= toMillis);
  }

  ControlClient.Takeover grantEpoch(Simulator simulator) {
    List.copyOf(minorityRecords.subList(0, simulator.drawInteger(0, minorityRecords.size())))
        .forEach(this::addRecord);
    minorityRecords.clear();
    epochStartMillis.add(simulator.getNowMillis());
    return new ControlClient.Takeover(++epoch, List.copyOf(encodedRecords), workerStreamsClosed);
  }

  ControlRecord addRecord(String json) {
    minorityRecords.clear();
    encodedRecords.add(json);
    records.add(ControlRecord.decodeJson(json));
    return records.getLast();
  }

  void setMinorityRecords(List<String> tail) {
    minorityRecords.clear();
    minorityRecords.addAll(tail);
  }

  void closeWorkerStreams() {
    workerStreamsClosed = true;
  }

  void storeSeal() {
    sealed = true;
    Stream.of(processes).forEach(SimulatedProcess::runTick);
  }

  List<RecorderStatus> listStatuses(SimulatedProcess client) {
    List<RecorderStatus> statuses = new ArrayList<>();
    for (RecorderProcess recorder : processes) {
      int index = statuses.size();
      statuses.add(
          client.canReach(recorder)
              ? createStatus(index, recorder)
              : RecorderStatus.createUnreachable(index));
    }
    return statuses;
  }

  private RecorderStatus createStatus(int index, RecorderProcess recorder) {
    boolean full = recorder.machine.diskFull;
    boolean low = full || recorder.machine.lowSpace;
    return new RecorderStatus(
        index,
        recorder.active
            ? RecorderStatus.State.ACTIVE
            : needsReplacedDisk
                ? RecorderStatus.State.MAJORITY_LOST
                : RecorderStatus.State.WAITING_FOR_PEERS,
        recorder.incarnation,
        epoch,
        recorder.complete,
        recorder.verified,
        recorder.hasSeal,
        1,
        batchCount,
        0,
        history.transactions.size(),
        batchCount << 17,
        full ? 0 : low ? 500L << 20 : 1L << 40,
        low,
        full);
  }
}
