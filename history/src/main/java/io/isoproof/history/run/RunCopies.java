package io.isoproof.history.run;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recorder directories of a run, any of which may be damaged, absent or of another run.
 * Thread-safe.
 */
final class RunCopies {
  private final Path runDirectory;
  private final Path recordersDirectory;
  private final GapList gaps;
  private final @Nullable String manifestRunId;
  private final Set<Path> knownDirectories = new HashSet<>();

  /** The preferred copy comes first. The others are read only if it lacks something. */
  private final List<RecorderCopy> copies = new ArrayList<>();

  /**
   * The segments of each copy that was read, preferred copy first.
   *
   * @param complete for a sealed run, whether they cover the seal; for an unsealed run, whether
   *     they include intact copies from a majority of the recorders
   * @param expectedCounts the number of batches that each stream must at least have
   */
  record Scan(
      List<List<Segment>> segmentsByCopy, boolean complete, Map<Integer, Long> expectedCounts) {}

  RunCopies(Path runDirectory, GapList gaps) {
    this.runDirectory = runDirectory;
    this.gaps = gaps;
    manifestRunId = RunIdentity.findManifestRunId(runDirectory).orElse(null);
    recordersDirectory = runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY);
  }

  /** Returns the seal with the highest epoch in any copy. */
  synchronized Optional<Seal> readSeal() {
    return listCopies().stream()
        .flatMap(copy -> copy.readSeal().stream())
        .max(Comparator.comparingInt(Seal::epoch));
  }

  /**
   * Returns the segment files of the preferred copy, except known ones that {@code isIgnored}
   * accepts.
   */
  synchronized List<Segment> listPreferredSegments(Predicate<Segment> isIgnored) {
    List<RecorderCopy> ownCopies = listCopies();
    return ownCopies.isEmpty() ? List.of() : ownCopies.getFirst().listSegments(isIgnored);
  }

  /** Makes the copy that has the most batches in segment files the preferred one. */
  synchronized void preferLongestCopy() {
    Map<RecorderCopy, Long> batchCounts = new HashMap<>();
    for (RecorderCopy copy : listCopies()) {
      List<StreamRange> coverage = StreamRanges.getCoverage(copy.listSegments().stream());
      batchCounts.put(
          copy, coverage.stream().mapToLong(range -> range.from() == 0 ? range.to() : 0).sum());
    }
    copies.sort(Comparator.comparingLong(copy -> -batchCounts.getOrDefault(copy, 0L)));
  }

  /** Returns the segments and logs of every copy. */
  synchronized List<List<Segment>> scanAllCopies() {
    return scanCopies(listCopies());
  }

  private static List<List<Segment>> scanCopies(List<RecorderCopy> copies) {
    return copies.parallelStream().map(RecorderCopy::scanFiles).toList();
  }

  /** Returns the segment files of every copy, without reading logs. */
  synchronized List<List<Segment>> listAllSegments() {
    return listCopies().stream().map(RecorderCopy::listSegments).toList();
  }

  /** Reads copies until they have the first {@code batchCounts} batches of each stream. */
  synchronized Scan scanUntilCovered(Map<Integer, Long> batchCounts) {
    List<List<Segment>> segmentsByCopy = new ArrayList<>();
    for (RecorderCopy copy : listCopies()) {
      segmentsByCopy.add(copy.scanFiles());
      if (StreamRanges.coversBatches(segmentsByCopy.stream().flatMap(List::stream), batchCounts)) {
        return new Scan(segmentsByCopy, true, batchCounts);
      }
    }
    return new Scan(segmentsByCopy, false, batchCounts);
  }

  /**
   * Reads all copies. Every acknowledged batch is on a majority of the recorders, so the intact
   * copies of any majority hold all of them.
   */
  synchronized Scan scanUnsealedRun() {
    List<RecorderCopy> ownCopies = listCopies();
    // A running recorder lists batches only after it has stored them, so this order misses none.
    List<Optional<Membership>> memberships =
        ownCopies.stream().map(RecorderCopy::readMembership).toList();
    List<List<Segment>> segmentsByCopy = scanCopies(ownCopies);
    Set<Integer> intactRecorders = new HashSet<>();
    Map<Integer, Long> knownCounts = new HashMap<>();
    int recorderCount = 0;
    for (int index = 0; index < segmentsByCopy.size(); index++) {
      RecorderCopy copy = ownCopies.get(index);
      Optional<Membership> membership = memberships.get(index);
      if (membership.isEmpty()) {
        continue;
      }
      recorderCount = Math.max(recorderCount, membership.get().recorderCount());
      Map<Integer, Long> batchCounts = membership.get().batchCounts();
      batchCounts.forEach((stream, count) -> knownCounts.merge(stream, count, Math::max));
      List<Segment> segments = segmentsByCopy.get(index);
      if (!copy.isDamaged()
          && !isReplaced(copy, membership.get(), ownCopies)
          && !StreamRanges.hasHole(segments.stream())
          && StreamRanges.coversBatches(segments.stream(), batchCounts)
          && StreamRanges.coversBatches(
              segmentsByCopy.stream().flatMap(List::stream), membership.get().requiredCounts())) {
        intactRecorders.add(membership.get().recorderIndex());
      }
    }
    // If a majority is intact, what only a damaged copy had was never acknowledged.
    boolean complete = intactRecorders.size() > recorderCount / 2;
    return new Scan(segmentsByCopy, complete, complete ? Map.of() : knownCounts);
  }

  /**
   * Returns whether another copy knows of a later location of the recorder. {@code copy} then lacks
   * what was acknowledged there. A replacement votes only once a majority has stored its start.
   */
  private static boolean isReplaced(
      RecorderCopy copy, Membership membership, List<RecorderCopy> allCopies) {
    ToIntFunction<RecorderCopy> readEpoch =
        source ->
            source.readPlacementEpochs(membership.recorderCount()).stream()
                .skip(membership.recorderIndex())
                .findFirst()
                .orElse(0);
    return readEpoch.applyAsInt(copy) < allCopies.stream().mapToInt(readEpoch).max().orElse(0);
  }

  /**
   * Returns this run's copies. Those that name no run, such as an imported one, count only if none
   * names this run.
   *
   * @throws HistoryFormatException if the copies are of several runs and nothing says which is
   *     meant
   */
  private List<RecorderCopy> listCopies() {
    addNewCopies();
    if (manifestRunId == null && copies.size() < 2) {
      return List.copyOf(copies);
    }
    Map<Optional<String>, List<RecorderCopy>> copiesByRunId =
        copies.stream().collect(Collectors.groupingBy(RecorderCopy::findRunId));
    Optional<String> runId =
        selectRunId(copiesByRunId.keySet().stream().flatMap(Optional::stream).sorted().toList());
    List<RecorderCopy> ownCopies =
        copiesByRunId.getOrDefault(runId, copiesByRunId.getOrDefault(Optional.empty(), List.of()));
    for (RecorderCopy copy : copies) {
      if (!ownCopies.contains(copy)) {
        gaps.addReadFailure(
            copy.getDirectory().toString(),
            new HistoryFormatException(
                "it belongs to %s, not to %s"
                    .formatted(copy.findRunId().orElse("an unknown run"), runId.orElseThrow())));
      }
    }
    return ownCopies;
  }

  /** An agent's run directory has no manifest, but is named after its run. */
  private Optional<String> selectRunId(List<String> copyRunIds) {
    if (manifestRunId != null) {
      return Optional.of(manifestRunId);
    }
    String directoryName = String.valueOf(runDirectory.toAbsolutePath().normalize().getFileName());
    if (copyRunIds.contains(directoryName)) {
      return Optional.of(directoryName);
    }
    if (copyRunIds.size() > 1) {
      throw new HistoryFormatException(
          "%s has directories of the runs %s, and no %s says which run is meant. Move the other run's away."
              .formatted(
                  recordersDirectory, String.join(" and ", copyRunIds), RunLayout.MANIFEST_FILE));
    }
    return copyRunIds.stream().findFirst();
  }

  private void addNewCopies() {
    if (!Files.isDirectory(recordersDirectory)) {
      return;
    }
    try (Stream<Path> paths = Files.list(recordersDirectory)) {
      for (Path path : paths.filter(Files::isDirectory).sorted().toList()) {
        if (knownDirectories.add(path)) {
          copies.add(new RecorderCopy(path, gaps));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list " + recordersDirectory, exception);
    }
  }
}
