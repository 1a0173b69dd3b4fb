package io.isoproof.history.run;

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
import java.util.stream.Stream;

/** The recorder directories of a run, any of which may be damaged or absent. Thread-safe. */
final class RunCopies {
  private final Path recordersDirectory;
  private final GapList gaps;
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
    this.gaps = gaps;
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
    return listCopies().isEmpty() ? List.of() : copies.getFirst().listSegments(isIgnored);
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
    return listCopies().parallelStream().map(RecorderCopy::scanFiles).toList();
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
    List<List<Segment>> segmentsByCopy = scanAllCopies();
    Set<Integer> intactRecorders = new HashSet<>();
    Map<Integer, Long> knownCounts = new HashMap<>();
    int recorderCount = 0;
    for (int index = 0; index < segmentsByCopy.size(); index++) {
      RecorderCopy copy = copies.get(index);
      Optional<Membership> membership = copy.readMembership();
      if (membership.isEmpty()) {
        continue;
      }
      recorderCount = Math.max(recorderCount, membership.get().recorderCount());
      Map<Integer, Long> batchCounts = membership.get().batchCounts();
      batchCounts.forEach((stream, count) -> knownCounts.merge(stream, count, Math::max));
      List<Segment> segments = segmentsByCopy.get(index);
      if (!copy.isDamaged()
          && !StreamRanges.hasHole(segments.stream())
          && StreamRanges.coversBatches(segments.stream(), batchCounts)) {
        intactRecorders.add(membership.get().recorderIndex());
      }
    }
    // If a majority is intact, what only a damaged copy had was never acknowledged.
    boolean complete = intactRecorders.size() > recorderCount / 2;
    return new Scan(segmentsByCopy, complete, complete ? Map.of() : knownCounts);
  }

  private List<RecorderCopy> listCopies() {
    if (!Files.isDirectory(recordersDirectory)) {
      return copies;
    }
    try (Stream<Path> paths = Files.list(recordersDirectory)) {
      for (Path path : paths.filter(Files::isDirectory).sorted().toList()) {
        if (knownDirectories.add(path)) {
          copies.add(new RecorderCopy(path, gaps));
        }
      }
      return copies;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list " + recordersDirectory, exception);
    }
  }
}
