package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.storage.Membership;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.recorder.protocol.RecorderReplacedException;
import io.isoproof.recorder.replica.ReplacedDiskSource;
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
  private final RecorderPlacement placement;

  /** It survives power losses too, so that more schedules reach its comparison. */
  final SimulatedWatermark watermark = new SimulatedWatermark();

  private SimulatedDisk disk;
  private SimulatedDisk oldDisk;
  private RecorderStore store;
  private Replica replica;
  private boolean hasLostData = true;
  private boolean stoppedPermanently;

  SimulatedRecorder(
      int index,
      RecorderPlacement placement,
      Scheduler scheduler,
      SimulatedNetwork network,
      PlantedDefect defect) {
    this.scheduler = scheduler;
    this.network = network;
    this.placement = placement;
    this.defect =
        placement.getLocation(index).epoch() > 0 ? defect.getDefectOfReplacement() : defect;
    Membership membership = new Membership(index, placement.locations().size());
    process = network.addProcess(this::onFailure);
    int logBytes = scheduler.drawElement(List.of(500, 2000, 100_000));
    options = new StoreOptions("simulation", membership, MAX_BYTES, logBytes, 2);
    disk = createEmptyDisk();
    oldDisk = createEmptyDisk();
    scheduler.scheduleWithin(50, this::start);
  }

  int getIndex() {
    return options.membership().recorderIndex();
  }

  int getProcessId() {
    return process.id;
  }

  private int getPlacementEpoch() {
    return placement.getLocation(getIndex()).epoch();
  }

  /** Returns whether this recorder's replies invalidate those of {@code other}. */
  boolean supersedes(SimulatedRecorder other) {
    return replica != null
        && replica.getVector().getIncarnation(other.getIndex())
            > other.replica.getVector().getIncarnation(other.getIndex());
  }

  /** Returns whether a client may count the replies of both recorders toward one majority. */
  boolean canVoteWith(SimulatedRecorder other) {
    return getIndex() != other.getIndex() && !supersedes(other) && !other.supersedes(this);
  }

  /**
   * Returns whether this machine, placed in the same epoch, may have votes that {@code other}
   * lacks.
   */
  boolean canSupersede(SimulatedRecorder other) {
    return !equals(other)
        && getIndex() == other.getIndex()
        && getPlacementEpoch() == other.getPlacementEpoch()
        && (!stoppedPermanently || supersedes(other));
  }

  void stopPermanently() {
    stoppedPermanently = true;
    process.kill();
  }

  boolean hasStoppedServing() {
    return stoppedPermanently || (process.isRunning() && !process.isListening());
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean isActive() {
    return process.isListening() && replica.isActive();
  }

  RecorderStatus.State getState() {
    return process.isListening() ? replica.getStatus().state() : RecorderStatus.State.UNREACHABLE;
  }

  int getReportedEpoch() {
    return replica.getStatus().epoch();
  }

  boolean reportsCompleteDisk() {
    return replica.getStatus().complete();
  }

  boolean reportsVerifiedDisk() {
    return process.isListening() && replica.isDiskVerified();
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

  /** The reboot makes the old disk look intact. */
  void restartWithOldDisk() {
    watermark.deleteValue();
    restartWithOldDiskWithoutReboot();
  }

  void restartWithOldDiskWithoutReboot() {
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
    return process.isListening() ? "\n" + replica.getStatus() + " " + disk : "\nstopped";
  }

  private void onFailure(RuntimeException failure) {
    if (failure instanceof RecorderReplacedException) {
      assertThat(network.getLatestPlacement().getLocation(getIndex()))
          .isGreaterThan(placement.getLocation(getIndex()));
      if (getPlacementEpoch() == 0) {
        startReplacedDiskSource();
        return;
      }
      stoppedPermanently = scheduler.drawChance(0.5);
    }
    if (failure instanceof DamagedFileException && !hasLostData) {
      throw new AssertionError("an intact disk was reported as damaged", failure);
    }
    crash(scheduler.drawChance(0.5));
  }

  void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
    hasLostData = true;
    crash(true);
  }

  private SimulatedDisk createEmptyDisk() {
    return new SimulatedDisk(scheduler, defect == PlantedDefect.ACKNOWLEDGEMENT_BEFORE_FSYNC);
  }

  private void start() {
    if (process.isRunning() || stoppedPermanently) {
      return;
    }
    try {
      store = new RecorderStore(disk, options, this::executeInBackground);
      replica =
          new Replica(
              getIndex(),
              getPlacementEpoch(),
              network.getRecorderEndpoints(process, getIndex(), placement),
              defect.wrapStorage(store),
              watermark,
              process.createEnvironment());
    } catch (SimulatedDisk.InterruptedOperation | RecorderReplacedException e) {
      onFailure(e);
      return;
    }
    process.start(replica);
    store.resumeCompaction();
    process.scheduleWithin(500, this::scrubRepeatedly);
  }

  private void startReplacedDiskSource() {
    process.kill();
    try {
      store = new RecorderStore(disk, options, this::executeInBackground);
    } catch (SimulatedDisk.InterruptedOperation e) {
      onFailure(e);
      return;
    }
    Endpoint replacement =
        network.getRecorderEndpoints(process, PlacementTracker.CLIENT, placement).get(getIndex());
    process.getPlacementTracker().announcePlacement(placement);
    process.start(
        new ReplacedDiskSource(
            getIndex(), replacement, store, watermark, process.createEnvironment()));
  }

  private void scrubRepeatedly() {
    checkInvocationTotalCoversDisk();
    store.verifyNextFiles();
    process.scheduleWithin(500, this::scrubRepeatedly);
  }

  private void executeInBackground(Supplier<Runnable> task) {
    process.scheduleWithin(20, () -> process.scheduleWithin(20, task.get()));
  }
}
