package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.SealedLengths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One seeded schedule. Random faults hit recorders, workers and coordinators; then the faults stop,
 * and the run must finish, seal, and hold every acknowledged batch on every recorder. Live readers
 * must get exactly the sealed batches.
 *
 * <p>Any number of recorders may crash or lose power. At most a minority may have lost synced data
 * and not yet recovered it.
 */
final class Simulation {
  private static final long FAULT_PERIOD_MILLIS = 5000;
  private static final long CHECK_INTERVAL_MILLIS = 10;
  private static final long LIVENESS_TIMEOUT_MILLIS = 120_000;

  /** Counts that identify an execution. */
  record Result(long eventCount, long acknowledgedCount, long faultCount, int replacementCount) {}

  private enum Fault {
    CRASH,
    CRASH_DURING_DISK_OPERATION,
    POWER_LOSS_OF_SEVERAL,
    EMPTY_DISK,
    COPY_DISK,
    OLD_DISK,
    DELETED_FILE,
    CORRUPTION,
    CUT_LINKS,
    SLOW_LINKS,
    PAUSE,
    RELAY_CRASH,
    REPLACED_RECORDER,
    REPLACED_WORKER,
    CLOSED_STREAM,
    SECOND_COORDINATOR,
    EARLY_SEAL
  }

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final PlantedDefect defect;
  private final ClientRecord clientRecord = new ClientRecord();
  private final RecorderMachines machines;
  private final List<SimulatedRecorder> recorders;
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  private final List<SimulatedReader> readers = new ArrayList<>();
  private final List<SimulatedRelay> relays = new ArrayList<>();
  private long faultCount;
  private boolean sealRequested;

  Simulation(long seed, PlantedDefect defect) {
    this.defect = defect;
    scheduler = new Scheduler(seed);
    int recorderCount = scheduler.drawElement(List.of(1, 2, 3, 3, 3, 3, 4, 5, 5, 5, 5, 7));
    network = new SimulatedNetwork(scheduler, recorderCount);
    machines = new RecorderMachines(scheduler, network, defect);
    recorders = machines.current;
  }

  Result run() {
    int relayCount = scheduler.drawElement(List.of(0, 0, 0, 1, 2, 4));
    while (relays.size() < relayCount) {
      relays.add(new SimulatedRelay(scheduler, network, defect));
    }
    startWorker();
    startWorker();
    startCoordinator();
    readers.add(new SimulatedReader(network, clientRecord, defect));
    runWithFaults();
    network.heal();
    recorders.forEach(recorder -> recorder.getDisk().interruptAfter(-1));
    workers.forEach(SimulatedWorker::stopAppending);
    runUntil(
        "all batches are acknowledged",
        () -> workers.stream().allMatch(SimulatedWorker::isFinished));
    readers.add(new SimulatedReader(network, clientRecord, defect));
    if (!sealRequested) {
      awaitLiveReaders();
    }
    SealedLengths seal = sealRun();
    clientRecord.checkFencesHeld();
    readers.forEach(reader -> clientRecord.checkSealsInclude(reader.getLengths()));
    for (SimulatedReader reader : readers) {
      reader.finishRun(seal);
      runUntil(
          "each reader has the sealed batches",
          () -> reader.getLengths().equals(seal.lengths().toMap()));
    }
    for (SimulatedRecorder recorder : recorders) {
      runUntil(
          "each recorder is whole",
          () -> recorder.hasSeal(seal.epoch()) && !recorder.hasLostData());
      clientRecord.checkDiskIsWhole(recorder.getDisk(), seal);
    }
    runUntil(
        "each replaced recorder has stopped",
        () ->
            machines.all.stream()
                .allMatch(machine -> recorders.contains(machine) || machine.hasStoppedServing()));
    return new Result(
        scheduler.getEventCount(),
        clientRecord.countAcknowledged(),
        faultCount,
        machines.all.size() - recorders.size());
  }

  /**
   * Erases and replaces disks beyond a minority, and checks only that no majority lacks an
   * acknowledged batch. Returns whether a majority became active again after such a loss.
   */
  boolean runWithLostMajority() {
    runUntil(
        "all recorders are active", () -> recorders.stream().allMatch(SimulatedRecorder::isActive));
    startWorker();
    startWorker();
    startCoordinator();
    boolean majorityLost = false;
    // The first disk remains, or else the recorders could start a new run.
    for (int stepCount = scheduler.random.nextInt(2, 9);
        stepCount > 0 && recorders.size() > 2;
        stepCount--) {
      SimulatedRecorder recorder = scheduler.drawElement(recorders.subList(1, recorders.size()));
      switch (scheduler.random.nextInt(8)) {
        case 0, 1, 2 -> machines.replaceRecorder(recorder.getIndex(), network.getLatestPlacement());
        case 3, 4 -> recorder.restartWithEmptyDisk();
        case 5 -> network.cutRandomLinks();
        case 6 -> pauseTemporarily(network.drawProcess());
        default -> scheduler.drawElement(machines.all).crash(true);
      }
      majorityLost |=
          2 * recorders.stream().filter(machines::hasLostData).count() > recorders.size();
      for (int count = scheduler.drawElement(List.of(0, 0, 5, 150)); count > 0; count--) {
        runOneInterval();
      }
    }
    network.heal();
    for (long millis = 0; millis < FAULT_PERIOD_MILLIS; millis += CHECK_INTERVAL_MILLIS) {
      network.updateObsoletePlacements();
      runOneInterval();
    }
    return majorityLost && recorders.stream().allMatch(SimulatedRecorder::isActive);
  }

  /** Each schedule uses a random subset of the faults, which makes rare combinations likelier. */
  private void runWithFaults() {
    List<Fault> faults = new ArrayList<>(List.of(scheduler.drawElement(List.of(Fault.values()))));
    Arrays.stream(Fault.values()).filter(_ -> scheduler.drawChance(0.5)).forEach(faults::add);
    double faultProbability = scheduler.drawElement(List.of(0.02, 0.06, 0.15));
    for (long millis = 0; millis < FAULT_PERIOD_MILLIS; millis += CHECK_INTERVAL_MILLIS) {
      runOneInterval();
      if (scheduler.drawChance(faultProbability)) {
        faultCount++;
        injectFault(scheduler.drawElement(faults), scheduler.drawElement(recorders));
      }
    }
  }

  private void injectFault(Fault fault, SimulatedRecorder recorder) {
    switch (fault) {
      case CRASH -> recorder.crash(scheduler.drawChance(0.5));
      case CRASH_DURING_DISK_OPERATION ->
          recorder.getDisk().interruptAfter(scheduler.random.nextInt(12));
      case POWER_LOSS_OF_SEVERAL ->
          machines.all.stream()
              .filter(_ -> scheduler.drawChance(0.85))
              .forEach(each -> each.crash(true));
      case EMPTY_DISK -> loseDataIfMinority(recorder, recorder::restartWithEmptyDisk);
      case COPY_DISK -> recorders.forEach(SimulatedRecorder::copyDisk);
      case OLD_DISK ->
          loseDataIfMinority(
              recorder,
              scheduler.drawChance(0.5)
                  ? recorder::restartWithOldDisk
                  : recorder::restartWithOldDiskWithoutReboot);
      case DELETED_FILE -> loseDataIfMinority(recorder, recorder::restartWithoutOneFile);
      case CORRUPTION -> loseDataIfMinority(recorder, recorder::corruptDisk);
      case CUT_LINKS -> network.cutRandomLinks();
      case SLOW_LINKS -> network.slowRandomLinks();
      case RELAY_CRASH ->
          relays.stream().filter(_ -> scheduler.drawChance(0.5)).forEach(SimulatedRelay::crash);
      case PAUSE -> pauseTemporarily(network.drawProcess());
      case REPLACED_RECORDER -> loseDataIfMinority(recorder, () -> replaceRecorder(recorder));
      case REPLACED_WORKER -> {
        workers.get(workers.size() - 2).kill();
        startWorker();
      }
      case CLOSED_STREAM -> closeWorkerStream(recorder);
      case SECOND_COORDINATOR -> {
        do {
          startCoordinator();
        } while (scheduler.drawChance(0.3));
      }
      case EARLY_SEAL -> {
        if (scheduler.drawChance(0.2)) {
          sealRequested = true;
          coordinators.getLast().requestSeal();
        }
      }
    }
  }

  /** The worker may resume later with a recorder that has not heard of the closure. */
  private void closeWorkerStream(SimulatedRecorder recorder) {
    int stream = workers.size() - 2;
    if (scheduler.drawChance(0.7)) {
      pauseTemporarily(workers.get(stream).process);
      pauseTemporarily(network.getProcess(recorder.getProcessId()));
    }
    scheduler.drawElement(coordinators).closeWorkerStream(stream);
    // A closure is lost with its coordinator, and the worker must not then run for ever.
    scheduler.scheduleWithin(FAULT_PERIOD_MILLIS, workers.get(stream)::kill);
    startWorker();
  }

  private void loseDataIfMinority(SimulatedRecorder recorder, Runnable loseData) {
    long lostCount =
        recorders.stream()
            .filter(other -> machines.hasLostData(other) || other.equals(recorder))
            .count();
    if (2 * lostCount < recorders.size()) {
      loseData.run();
    }
  }

  /** The old machine is destroyed, returns later, or keeps serving the clients that reach it. */
  private void replaceRecorder(SimulatedRecorder old) {
    SimulatedRecorder replacement =
        machines.replaceRecorder(
            old.getIndex(),
            scheduler.drawChance(0.3) ? network.drawPlacement() : network.getLatestPlacement());
    if (scheduler.drawChance(0.2)) {
      replacement.replaceDisk(old.getDisk().createCopy());
    }
    if (recorders.contains(old)) {
      return;
    }
    List<Runnable> failures =
        List.of(
            old::stopPermanently,
            () -> old.crash(true),
            old::restartWithOldDisk,
            () -> machines.isolateFromPeers(old),
            () -> machines.isolateFromPeers(old),
            () -> {});
    scheduler.drawElement(failures).run();
  }

  private void pauseTemporarily(SimulatedProcess process) {
    process.setPaused(true);
    scheduler.scheduleWithin(1500, () -> process.setPaused(false));
  }

  private void startWorker() {
    workers.add(
        new SimulatedWorker(workers.size(), scheduler, network, relays, clientRecord, defect));
  }

  /** Leaves up to two predecessors running. */
  private SimulatedCoordinator startCoordinator() {
    if (coordinators.size() > 2) {
      coordinators.removeFirst().kill();
    }
    coordinators.add(new SimulatedCoordinator(network, clientRecord));
    return coordinators.getLast();
  }

  /** The sweep needs the recorded batches before the seal, also those of closed streams. */
  private void awaitLiveReaders() {
    runUntil(
        "each reader has the acknowledged batches",
        () -> {
          if (!coordinators.getLast().isRunning()) {
            startCoordinator();
          }
          return readers.stream()
              .map(SimulatedReader::getLengths)
              .allMatch(clientRecord::coversAcknowledgedWorkerBatches);
        });
  }

  /** A delayed claim of an earlier coordinator can still fence the one that seals. */
  private SealedLengths sealRun() {
    startCoordinator().requestSeal();
    runUntil(
        "the run is sealed",
        () -> {
          SimulatedCoordinator last = coordinators.getLast();
          if (!last.isRunning() && last.getSeal().isEmpty()) {
            startCoordinator().requestSeal();
          }
          return last.getSeal().isPresent();
        });
    coordinators.forEach(SimulatedCoordinator::kill);
    return coordinators.getLast().getSeal().orElseThrow();
  }

  private void runUntil(String description, BooleanSupplier condition) {
    for (long millis = 0; !condition.getAsBoolean(); millis += CHECK_INTERVAL_MILLIS) {
      if (millis > LIVENESS_TIMEOUT_MILLIS) {
        throw new IllegalStateException(
            "timed out waiting until " + description + ": " + recorders);
      }
      network.updateObsoletePlacements();
      runOneInterval();
    }
  }

  private void runOneInterval() {
    scheduler.runFor(CHECK_INTERVAL_MILLIS);
    clientRecord.checkEveryMajorityHasAcknowledged(machines);
  }
}
