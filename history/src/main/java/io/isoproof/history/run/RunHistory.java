package io.isoproof.history.run;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import io.isoproof.history.storage.ImportMetadata;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history in a run directory, assembled from whichever recorder copies survive. It verifies
 * every checksum and sequence number, and reports what no copy has as gaps.
 *
 * <p>One thread calls {@link #refresh} and {@link #finishReading}; any thread reads.
 */
public final class RunHistory extends BlockHistory {
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LOG_SCAN_INTERVAL = Duration.ofMillis(200);

  /** Once this much has been taken from logs, a follower waits longer for segment files. */
  private static final long SPILL_SOFT_LIMIT_BYTES = 256 << 20;

  private static final int SPILL_TIMEOUT_FACTOR = 12;

  /** A recorder writes one log for the worker streams and one for the control streams. */
  private static final int OPEN_LOG_COUNT = 2;

  private static final Gap UNPROVEN_END =
      new Gap(
          "all streams",
          0,
          Gap.UNBOUNDED,
          "The run has no readable seal, and intact directories of a majority of its recorders are"
              + " not present, so the end of any stream may be missing.");

  private final RunCopies copies;
  private final Duration stallTimeout;

  private final BlockPlanner planner = new BlockPlanner(spillFile, gaps);
  private long lastProgressNanos = System.nanoTime();
  private long nextLogScanNanos = lastProgressNanos;
  private boolean sealSeen;
  private @Nullable Seal finalSeal;
  private volatile ImportMetadata importMetadata = ImportMetadata.NONE;

  private RunHistory(Path runDirectory, Duration stallTimeout) {
    super(Path.of(System.getProperty("java.io.tmpdir")));
    copies = new RunCopies(runDirectory);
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
   * Adds blocks that hold at least {@code batchCounts} batches of each stream, without waiting for
   * compaction or for clock samples. Returns false if the copies do not have them yet. Call it
   * after {@link #refresh}.
   */
  public boolean tryPublishBatches(Map<Integer, Long> batchCounts) {
    if (isComplete()) {
      return true;
    }
    if (!planner.coversBatches(batchCounts) && isLogScanDue()) {
      blocks.addBlocks(
          createBlocks(
              planner.planAvailable(copies.scanUntilCovered(batchCounts).segmentsByCopy())));
      nextLogScanNanos = System.nanoTime() + LOG_SCAN_INTERVAL.toNanos();
    }
    if (!planner.coversBatches(batchCounts)) {
      return false;
    }
    blocks.publishUnsettledBlocks();
    return true;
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
  public String formatKey(long key) {
    return importMetadata.formatValue(key);
  }

  @Override
  public String formatElement(long element) {
    return importMetadata.formatValue(element);
  }

  @Override
  Stream<ControlRecord> streamControlRecords() {
    return blocks.getPlannedBlocks().parallelStream()
        .flatMap(block -> block.readSection(Segment::readControlRecords).stream());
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
    if (scan.whole() || (sealSeen && hasStalledFor(stallTimeout))) {
      completeHistory(scan, seal);
    } else if (!sealSeen) {
      sealSeen = true;
      lastProgressNanos = System.nanoTime();
    }
  }

  /** Converting the closed logs of a recorder would repeat its own work, on the same cores. */
  private boolean isLogScanDue() {
    return System.nanoTime() - nextLogScanNanos >= 0
        && copies.countPreferredLogs() <= OPEN_LOG_COUNT;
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
    } else if (!scan.whole()) {
      gaps.addGap(UNPROVEN_END);
    }
    completeBlocks(importMetadata.sharedClock());
  }

  private List<StoredBlock> createBlocks(List<Segment> segments) {
    return segments.stream()
        .map(segment -> new StoredBlock(segment, (summary, _) -> repairSegment(summary)))
        .toList();
  }

  private Segment repairSegment(SegmentSummary summary) {
    return spillFile.storeSegment(new SegmentRepair(summary).rebuildSegment(copies, gaps));
  }
}
