package io.isoproof.recorder.storage;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import io.isoproof.recorder.protocol.InvocationCounter;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.replica.CompactionBacklog;
import io.isoproof.recorder.replica.DurableState;
import io.isoproof.recorder.replica.Storage;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link Storage} of one recorder incarnation. All worker streams share one log, so one fsync
 * commits them all. Control streams have files of their own, so a coordinator that takes over reads
 * them without touching the workers' segments. Owned by the replica's thread.
 */
public final class RecorderStore implements Storage, AutoCloseable {
  private final Disk disk;
  private final BackgroundExecutor executor;
  private final SpaceMonitor space;
  private final StateFile stateFile;
  private final MembershipFile membershipFile;
  private final FileCatalog catalog;
  private final Compactor compactor;
  private final RollingLog workerLog;
  private final RollingLog controlLog;
  private final FetchReader fetchReader;
  private final Scrubber scrubber;
  private final StreamIndex index = new StreamIndex();
  private final InvocationCounter invocations = new InvocationCounter();
  private final StoredSamples storedSamples = new StoredSamples();
  private final int logBytes;
  private int listedFileCount;
  private StreamCounts requiredLengths = StreamCounts.EMPTY;

  /**
   * Loads the directory.
   *
   * @throws IllegalArgumentException if it belongs to another recorder or run
   */
  public RecorderStore(Disk disk, StoreOptions options, BackgroundExecutor executor) {
    this.disk = disk;
    this.executor = executor;
    logBytes = options.logBytes();
    space = new SpaceMonitor(disk, options.maxBytes());
    stateFile = new StateFile(disk, options.runId(), options.membership());
    membershipFile = new MembershipFile(disk, options.membership());
    catalog = new FileCatalog(disk, stateFile, executor);
    compactor = new Compactor(disk, catalog, options.compactionParallelism());
    workerLog = new RollingLog(disk, catalog, compactor, options);
    controlLog = new RollingLog(disk, catalog, compactor, options);
    fetchReader = new FetchReader(disk, catalog, List.of(controlLog, workerLog));
    loadDirectory();
    scrubber = new Scrubber(disk, catalog, stateFile, List.of(controlLog, workerLog));
  }

  private void loadDirectory() {
    new DirectoryLoader(disk, catalog, invocations, storedSamples).loadFiles();
    catalog.streamFiles().forEach(file -> index.addRanges(file.ranges()));
    Membership stored = membershipFile.readContents();
    requiredLengths = StreamCounts.copyOf(stored.requiredCounts());
    if (!getState().complete() || countMissing(StreamCounts.copyOf(stored.batchCounts())) > 0) {
      stateFile.markDamaged();
    }
    measureSpace();
    space.createReserve();
  }

  /** Returns the last sample of each recent clock, as of this incarnation's start. */
  public List<ClockSample> listStoredSamples() {
    return storedSamples.listSamples();
  }

  /** Compacts the logs of earlier incarnations. Call it once, before the first append. */
  public void resumeCompaction() {
    catalog.listLogs().forEach(compactor::addLog);
  }

  @Override
  public DurableState getState() {
    return stateFile.getState();
  }

  @Override
  public void saveState(DurableState state) {
    syncLogs();
    if (getState().complete() && !state.complete()) {
      stateFile.markDamaged();
    }
    stateFile.saveState(state);
    updateMembershipFile();
  }

  @Override
  public StreamCounts getRequiredLengths() {
    return requiredLengths;
  }

  @Override
  public void setRequiredLengths(StreamCounts lengths) {
    if (!lengths.equals(requiredLengths)) {
      requiredLengths = lengths;
      syncLogs();
      updateMembershipFile();
    }
  }

  @Override
  public long getLength(int stream) {
    return index.getLength(stream);
  }

  @Override
  public StreamCounts getLengths() {
    return index.getLengths();
  }

  @Override
  public long getBatchCount() {
    return index.getBatchCount();
  }

  @Override
  public StreamCounts getInvocationCounts() {
    return invocations.getCounts();
  }

  @Override
  public boolean hasSpaceFor(int stream) {
    return StreamIds.isControl(stream) || space.hasSpaceForWorkers();
  }

  @Override
  public CompactionBacklog getCompactionBacklog() {
    return compactor.getBacklog(logBytes);
  }

  @Override
  public boolean hasSpaceToCatchUp(int stream) {
    return StreamIds.isControl(stream) || space.hasSpaceToCatchUp();
  }

  @Override
  public Usage getUsage() {
    return new Usage(
        getUsedBytes(), space.getFreeBytes(), space.isLow(), !space.hasSpaceForWorkers());
  }

  @Override
  public long append(Batch batch) {
    if (batch.sequence() != index.getLength(batch.stream())) {
      return 0;
    }
    long weight = (StreamIds.isControl(batch.stream()) ? controlLog : workerLog).append(batch);
    index.addRange(batch.stream(), batch.sequence(), batch.sequence() + 1);
    invocations.addBatch(batch);
    return weight;
  }

  @Override
  public void sync() {
    syncLogs();
    if (catalog.getFileCount() != listedFileCount) {
      updateMembershipFile();
    }
  }

  @Override
  public void read(Fetch fetch, Consumer<FetchReply> onRead) {
    fetchReader.read(fetch, onRead);
  }

  @Override
  public void install(FetchReply reply, Runnable onInstalled) {
    byte[] segment = reply.segment();
    if (segment.length == 0) {
      // A log and the segment that it becomes exist together.
      if (space.admitCopy(2 * countNewWorkerBytes(reply.batches()))) {
        reply.batches().forEach(this::append);
      }
      onInstalled.run();
      return;
    }
    StreamRanges ranges = StreamRanges.ofVerifiedSegment(segment);
    if (index.isExactContinuation(ranges)) {
      if (space.admitCopy(segment.length)) {
        storeSegment(segment, ranges);
      }
      onInstalled.run();
      return;
    }
    executor.execute(
        () -> {
          FetchReply decoded = new FetchReply(reply.requestId(), Segments.decode(segment));
          return () -> install(decoded, onInstalled);
        });
  }

  @Override
  public void storeSeal(SealedLengths seal, Runnable onStored) {
    workerLog.finishLog();
    controlLog.finishLog();
    sync();
    compactor.runWhenIdle(
        () -> {
          space.releaseReserve();
          disk.writeFile(
              RunLayout.SEAL_FILE, new Seal(seal.epoch(), seal.lengths().toMap()).toBytes());
          onStored.run();
        });
  }

  /** Updates what {@link #hasSpaceFor} and {@link #getUsage} report. Call it periodically. */
  public void measureSpace() {
    space.measureSpace(getUsedBytes());
  }

  /** Verifies further files in the background. Call it periodically. */
  public void verifyNextFiles() {
    scrubber.verifyNextFiles();
  }

  /** Closes files without syncing them. */
  @Override
  public void close() {
    workerLog.close();
    controlLog.close();
  }

  private void syncLogs() {
    workerLog.sync();
    controlLog.sync();
  }

  /** Requires synced logs. */
  private void updateMembershipFile() {
    listedFileCount = catalog.getFileCount();
    if (getState().complete()) {
      membershipFile.writeLengths(getLengths(), requiredLengths);
    }
  }

  private long countNewWorkerBytes(List<Batch> batches) {
    return batches.stream()
        .filter(batch -> !StreamIds.isControl(batch.stream()))
        .filter(batch -> batch.sequence() >= index.getLength(batch.stream()))
        .mapToLong(LogFormat::getRecordLength)
        .sum();
  }

  private void storeSegment(byte[] segment, StreamRanges ranges) {
    workerLog.finishLog();
    DataFile file = new DataFile(catalog.allocateNumber(), true, ranges, segment.length);
    disk.writeFile(file.getName(), segment);
    catalog.put(file);
    invocations.addSegment(Segment.ofArray(segment));
    index.addRanges(ranges);
  }

  private long getUsedBytes() {
    return catalog.getByteCount() + workerLog.getOpenByteCount() + controlLog.getOpenByteCount();
  }
}
