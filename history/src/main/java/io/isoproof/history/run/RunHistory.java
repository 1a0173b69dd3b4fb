package io.isoproof.history.run;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.storage.ImportMetadata;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The history in a run directory, assembled from whichever recorder copies survive. It verifies
 * every checksum and sequence number, and reports what no copy has as gaps.
 *
 * <p>One thread calls {@link #refresh} and {@link #finishReading}; any thread reads.
 *
 * <p>A follower reads one directory's segments as they appear. If none appears for 5 s, it reads
 * the logs and the other copies. A block is published once the clocks have run 3.5 s past it, or at
 * once and without times by {@code StreamedHistory.publishUnsettledBlocks()}. Its rows never change
 * afterwards, but their times do when clock samples arrive later, as those of a paused worker do.
 * {@code takeRetimedBlocks()} names such blocks. After the seal, all times equal those of a cold
 * reading. If the seal leaves out records that {@code follow} already published, {@code
 * matchesColdReading()} returns false.
 */
public final class RunHistory extends BlockHistory {
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(5);

  /** Once this much has been taken from logs, a follower waits longer for segment files. */
  private static final long SPILL_SOFT_LIMIT_BYTES = 256 << 20;

  private static final int SPILL_TIMEOUT_FACTOR = 12;

  /** Limits all histories of this process to a quarter of Linux's default vm.max_map_count. */
  private static final Semaphore MAPPING_PERMITS = new Semaphore(16_384);

  private static final Gap UNPROVEN_END =
      new Gap(
          "all streams",
          0,
          Gap.UNBOUNDED,
          "The run has no readable seal, and intact directories of a majority of its recorders are"
              + " not present, so the end of any stream may be missing.");

  private final RunCopies copies;
  private final BatchOrders batchOrders;
  private final Duration stallTimeout;

  private final BlockPlanner planner = new BlockPlanner(spillFile, gaps);
  private final Arena retainedFiles = Arena.ofShared();
  private final ControlRecords controlRecords = new ControlRecords();

  /** The number of blocks that {@link #controlRecords} covers. Its monitor guards this. */
  private int controlBlockCount;

  private int retainedFileCount;
  private long lastProgressNanos = System.nanoTime();
  private boolean sealSeen;
  private @Nullable Seal finalSeal;
  private volatile ImportMetadata importMetadata = ImportMetadata.NONE;

  private RunHistory(Path runDirectory, Duration stallTimeout) {
    Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    super(scratchDirectory);
    batchOrders = new BatchOrders(scratchDirectory);
    copies = new RunCopies(runDirectory, gaps);
    this.stallTimeout = stallTimeout;
  }

  public static boolean isRunDirectory(Path path) {
    return Files.isDirectory(path.resolve(RunLayout.RECORDERS_DIRECTORY));
  }

  /**
   * Opens the history of a run that has ended, sealed or not.
   *
   * @throws HistoryFormatException if {@code runDirectory} is not a run directory
   */
  public static RunHistory open(Path runDirectory) {
    if (!isRunDirectory(runDirectory)) {
      throw new HistoryFormatException(
          "%s is not a run directory: it has no %s/ subdirectory"
              .formatted(runDirectory, RunLayout.RECORDERS_DIRECTORY));
    }
    RunHistory history = follow(runDirectory);
    history.finishReading();
    return history;
  }

  /** Verifies every checksum of a run's history, and returns what no copy can supply. */
  public static List<Gap> findGaps(Path runDirectory) {
    try (RunHistory history = open(runDirectory)) {
      history.blocks.getPlannedBlocks().parallelStream().forEach(StoredBlock::verifyChecksums);
      return history.getGaps();
    }
  }

  /** Returns the seal that applies to a run's history, if any copy has a readable one. */
  public static Optional<Seal> findSeal(Path runDirectory) {
    return new RunCopies(runDirectory, new GapList()).readSeal();
  }

  /** Returns an empty history that {@link #refresh} extends until the run is sealed. */
  public static RunHistory follow(Path runDirectory) {
    return follow(runDirectory, DEFAULT_STALL_TIMEOUT);
  }

  /**
   * Like {@link #follow(Path)}.
   *
   * @param stallTimeout how long to wait for one copy's next segment file before reading logs and
   *     other copies
   */
  public static RunHistory follow(Path runDirectory, Duration stallTimeout) {
    ColumnReader.preloadDecompressor();
    return new RunHistory(runDirectory, stallTimeout);
  }

  @Override
  public void refresh() {
    if (!isComplete()) {
      copies.readSeal().ifPresentOrElse(this::refreshSealedRun, this::refreshGrowingRun);
    }
  }

  /** Completes the history with what the copies hold now, for a run that will not be sealed. */
  public void finishReading() {
    if (!isComplete()) {
      Optional<Seal> seal = copies.readSeal();
      completeHistory(
          seal.map(Seal::batchCounts)
              .map(copies::scanUntilCovered)
              .orElseGet(copies::scanUnsealedRun),
          seal.orElse(null));
    }
  }

  /**
   * Returns whether a followed history, once complete, has the same transactions as {@link #open}
   * would give. If not, it has true records that the seal leaves out. Check the run again then.
   */
  public boolean matchesColdReading() {
    return finalSeal == null
        || !ExcessBatches.hasRecordsPastSeal(blocks.getPlannedBlocks(), finalSeal);
  }

  @Override
  public boolean lacksSeal() {
    return isComplete() && finalSeal == null;
  }

  @Override
  public boolean hasMissingIndexes() {
    return importMetadata.hasMissingIndexes();
  }

  @Override
  public String formatKey(long key) {
    return importMetadata.formatValue(key);
  }

  @Override
  boolean hasNames() {
    return !importMetadata.names().isEmpty();
  }

  @Override
  public String formatProcess(long process) {
    return importMetadata.formatValue(process);
  }

  @Override
  public String formatElement(long element) {
    return importMetadata.formatValue(element);
  }

  @Override
  public void close() {
    super.close();
    batchOrders.close();
    if (retainedFiles.scope().isAlive()) {
      retainedFiles.close();
      MAPPING_PERMITS.release(retainedFileCount);
    }
  }

  @Override
  public List<ControlRecord> getControlRecords() {
    synchronized (controlRecords) {
      List<StoredBlock> planned = blocks.getPlannedBlocks();
      planned.subList(controlBlockCount, planned.size()).parallelStream()
          .map(block -> block.readSection(Segment::readControlRecords))
          .toList()
          .forEach(controlRecords::addRecords);
      controlBlockCount = planned.size();
      return controlRecords.listRecords();
    }
  }

  private void refreshGrowingRun() {
    List<Segment> segments =
        planner.planAvailable(List.of(copies.listPreferredSegments(planner::isExhausted)));
    int factor = spillFile.getByteCount() < SPILL_SOFT_LIMIT_BYTES ? 1 : SPILL_TIMEOUT_FACTOR;
    if (segments.isEmpty()) {
      if (!hasStalledFor(stallTimeout.multipliedBy(factor))) {
        return;
      }
      copies.preferLongestCopy();
      segments = planner.planAvailable(copies.scanAllCopies());
    }
    lastProgressNanos = System.nanoTime();
    addGrowingBlocks(createBlocks(segments));
  }

  /** A recorder can have the seal before it has caught up, so missing batches get one timeout. */
  private void refreshSealedRun(Seal seal) {
    RunCopies.Scan scan = copies.scanUntilCovered(seal.batchCounts());
    if (scan.complete() || (sealSeen && hasStalledFor(stallTimeout))) {
      completeHistory(scan, seal);
    } else if (!sealSeen) {
      sealSeen = true;
      lastProgressNanos = System.nanoTime();
    }
  }

  private boolean hasStalledFor(Duration timeout) {
    return System.nanoTime() - lastProgressNanos >= timeout.toNanos();
  }

  private void completeHistory(RunCopies.Scan scan, @Nullable Seal seal) {
    finalSeal = seal;
    blocks.addBlocks(createBlocks(planner.planRemaining(scan, seal, copies::scanAllCopies)));
    if (seal != null) {
      importMetadata = seal.importMetadata();
      importMetadata.gaps().forEach(gaps::addGap);
    } else if (!scan.complete()) {
      gaps.addGap(UNPROVEN_END);
    }
    completeBlocks(importMetadata.sharedClock());
  }

  private List<StoredBlock> createBlocks(List<Segment> segments) {
    // A file that is deleted during the check may be the only copy.
    for (Segment segment : segments) {
      if (MAPPING_PERMITS.tryAcquire()) {
        retainedFileCount++;
        segment.retainFile(retainedFiles);
      }
    }
    return segments.stream()
        .map(segment -> new StoredBlock(segment, this::repairSegment, batchOrders::saveOrder))
        .toList();
  }

  private Segment repairSegment(Segment damaged, HistoryFormatException cause) {
    gaps.addReadFailure(damaged.toString(), cause);
    return spillFile.storeSegment(
        new SegmentRepair(damaged.getSummary(), gaps).rebuildSegment(copies));
  }
}
