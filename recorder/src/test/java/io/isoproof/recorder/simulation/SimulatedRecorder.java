package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.storage.Membership;
import io.isoproof.recorder.replica.Replica;
import io.isoproof.recorder.storage.DamagedFileException;
import io.isoproof.recorder.storage.RecorderStore;
import io.isoproof.recorder.storage.StoreOptions;
import java.util.List;
import java.util.function.Supplier;

/** The real {@link Replica} and {@link RecorderStore} on a simulated disk, with a supervisor. */
final class SimulatedRecorder {
  private static final long MAX_BYTES = 4 << 20;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final StoreOptions options;
  private final PlantedDefect defect;
  private SimulatedDisk disk;
  private SimulatedDisk oldDisk;
  private RecorderStore store;
  private Replica replica;
  private boolean hasLostData = true;

  SimulatedRecorder(
      Membership membership, Scheduler scheduler, SimulatedNetwork network, PlantedDefect defect) {
    this.scheduler = scheduler;
    this.network = network;
    this.defect = defect;
    process = network.addProcess(this::onStorageFailure);
    int logBytes = scheduler.drawElement(List.of(500, 2000, 100_000));
    options = new StoreOptions("simulation", membership, MAX_BYTES, logBytes, 2);
    disk = createEmptyDisk();
    oldDisk = createEmptyDisk();
    scheduler.scheduleWithin(50, this::start);
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean isActive() {
    return process.isRunning() && replica.isActive();
  }

  boolean hasSeal(int epoch) {
    return isActive()
        && replica.getStatus().sealed()
        && store.getState().group().seal().epoch() >= epoch;
  }

  /** Each worker batch holds one invocation. */
  private void checkInvocationTotalCoversDisk() {
    long batchCount =
        store.getLengths().toMap().tailMap(0).values().stream().mapToLong(Long::longValue).sum();
    assertThat(replica.getStatus().invocationTotal()).isGreaterThanOrEqualTo(batchCount);
  }

  long getLength(int stream) {
    return store.getLength(stream);
  }

  /** Returns whether the disk may lack something that this recorder voted for. */
  boolean hasLostData() {
    hasLostData =
        disk.hasLatentCorruption() || (hasLostData && !(isActive() && store.getState().complete()));
    return hasLostData;
  }

  /** Kills the process, which restarts after a random delay. */
  void crash(boolean losesPower) {
    process.kill();
    if (losesPower) {
      disk.losePower();
    }
    scheduler.scheduleWithin(scheduler.drawElement(List.of(10, 100, 1000)), this::start);
  }

  void copyDisk() {
    oldDisk = disk.createCopy();
  }

  void restartWithOldDisk() {
    replaceDisk(oldDisk.createCopy());
  }

  void restartWithEmptyDisk() {
    replaceDisk(createEmptyDisk());
  }

  void restartWithoutOneFile() {
    SimulatedDisk copy = disk.createCopy();
    if (!copy.listFiles().isEmpty()) {
      copy.deleteFile(scheduler.drawElement(copy.listFiles()));
    }
    replaceDisk(copy.createCopy());
  }

  void corruptDisk() {
    disk.flipRandomBit();
    hasLostData = true;
  }

  @Override
  public String toString() {
    return process.isRunning() ? "\n" + replica.getStatus() + " " + disk : "\nstopped";
  }

  private void onStorageFailure(RuntimeException failure) {
    if (failure instanceof DamagedFileException && !hasLostData) {
      throw new AssertionError("an intact disk was reported as damaged", failure);
    }
    crash(scheduler.drawChance(0.5));
  }

  private void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
    hasLostData = true;
    crash(true);
  }

  private SimulatedDisk createEmptyDisk() {
    return new SimulatedDisk(scheduler, defect == PlantedDefect.ACKNOWLEDGEMENT_BEFORE_FSYNC);
  }

  private void start() {
    if (process.isRunning()) {
      return;
    }
    try {
      store = new RecorderStore(disk, options, this::executeInBackground);
      replica =
          new Replica(
              options.membership().recorderIndex(),
              network.getRecorderEndpoints(process),
              defect.wrapStorage(store),
              process.createEnvironment());
    } catch (SimulatedDisk.InterruptedOperation e) {
      onStorageFailure(e);
      return;
    }
    process.start(replica);
    store.resumeCompaction();
    process.scheduleWithin(500, this::scrubRepeatedly);
  }

  private void scrubRepeatedly() {
    checkInvocationTotalCoversDisk();
    store.verifyNextFile();
    process.scheduleWithin(500, this::scrubRepeatedly);
  }

  private void executeInBackground(Supplier<Runnable> task) {
    process.scheduleWithin(20, () -> process.scheduleWithin(20, task.get()));
  }
}
