package io.isoproof.history.run;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.storage.Seal;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders segments from any number of copies so that each batch appears once, and each stream's
 * batches appear in sequence. A segment that partly overlaps what has been planned is cut down and
 * encoded again. One thread owns an instance.
 */
final class BlockPlanner {
  private final SpillFile spillFile;
  private final GapList gaps;

  /** The sequence number of each stream's first batch that is not planned yet. */
  private final Int2LongOpenHashMap frontier = new Int2LongOpenHashMap();

  private final Set<Segment> exhaustedSegments = Collections.newSetFromMap(new WeakHashMap<>());

  /** Batches that a corrupt segment's summary proves to exist, which matters without a seal. */
  private final List<StreamRange> corruptRanges = new ArrayList<>();

  private @Nullable Seal seal;

  BlockPlanner(SpillFile spillFile, GapList gaps) {
    this.spillFile = spillFile;
    this.gaps = gaps;
  }

  /** Returns the segments that continue the plan without leaving out a batch. */
  List<Segment> planAvailable(List<List<Segment>> segmentsByCopy) {
    return planSegments(toQueues(segmentsByCopy));
  }

  /**
   * Returns the rest of the history up to {@code finalSeal}, and records what is missing.
   *
   * @param scanAllCopies used if a segment proves corrupt, because {@code scan} may have left out
   *     copies on the strength of that segment's summary
   */
  List<Segment> planRemaining(
      RunCopies.Scan scan, @Nullable Seal finalSeal, Supplier<List<List<Segment>>> scanAllCopies) {
    seal = finalSeal;
    List<Deque<Segment>> queues = toQueues(scan.segmentsByCopy());
    List<Segment> planned = planSegments(queues);
    if (!corruptRanges.isEmpty()) {
      queues = toQueues(scanAllCopies.get());
      planned.addAll(planSegments(queues));
    }
    while (queues.stream().anyMatch(queue -> !queue.isEmpty())) {
      if (!skipMissingBatches(queues)) {
        // Each segment waits for another on some stream, so take one stream by stream.
        Segment segment = requireNonNull(findNext(queues, this::continuesAnyStream));
        takeSegment(segment).ifPresent(planned::add);
      }
      planned.addAll(planSegments(queues));
    }
    scan.expectedCounts().forEach(this::skipTo);
    if (finalSeal == null) {
      corruptRanges.forEach(range -> skipTo(range.stream(), range.to()));
    }
    return planned;
  }

  /** Returns whether {@code segment} is known to have no usable batch that is not planned. */
  boolean isExhausted(Segment segment) {
    return exhaustedSegments.contains(segment);
  }

  private long getLimit(int stream) {
    return seal == null ? Long.MAX_VALUE : seal.batchCounts().getOrDefault(stream, 0L);
  }

  private List<Segment> planSegments(List<Deque<Segment>> queues) {
    List<Segment> planned = new ArrayList<>();
    Segment segment;
    while ((segment = findNext(queues, this::continuesAllStreams)) != null) {
      takeSegment(segment).ifPresent(planned::add);
    }
    return planned;
  }

  /**
   * Returns the acceptable segment that is nearest to the head of its queue, and moves that queue
   * to the front. Staying with one copy keeps the plan aligned with its segment boundaries.
   */
  private @Nullable Segment findNext(List<Deque<Segment>> queues, Predicate<Segment> isAcceptable) {
    List<Iterator<Segment>> cursors = queues.stream().map(Deque::iterator).toList();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = false;
      for (int index = 0; index < cursors.size(); index++) {
        Segment segment = nextPending(cursors.get(index));
        if (segment != null && isAcceptable.test(segment)) {
          Collections.swap(queues, 0, index);
          return segment;
        }
        hasMore |= segment != null;
      }
    }
    return null;
  }

  /** Returns the next segment that has an unplanned batch, and removes those before it. */
  private @Nullable Segment nextPending(Iterator<Segment> cursor) {
    while (cursor.hasNext()) {
      Segment segment = cursor.next();
      if (!getPendingRanges(segment).isEmpty()) {
        return segment;
      }
      exhaustedSegments.add(segment);
      cursor.remove();
    }
    return null;
  }

  /** Plans the ranges of {@code segment} that begin at the frontier, unless it is corrupt. */
  private Optional<Segment> takeSegment(Segment segment) {
    List<StreamRange> ranges = getPendingRanges(segment);
    ranges.removeIf(range -> !isAtFrontier(range));
    try {
      Segment taken =
          ranges.equals(segment.getSummary().ranges()) ? segment : cutSegment(segment, ranges);
      ranges.forEach(range -> frontier.put(range.stream(), range.to()));
      return Optional.of(taken);
    } catch (HistoryFormatException e) {
      gaps.addReadFailure(segment.toString(), e);
      corruptRanges.addAll(getPendingRanges(segment));
      exhaustedSegments.add(segment);
      return Optional.empty();
    }
  }

  private Segment cutSegment(Segment segment, List<StreamRange> ranges) {
    return spillFile.storeSegment(
        Segments.encode(StreamRanges.selectBatches(Segments.decode(segment), ranges)));
  }

  /** Advances each stream to its lowest available batch; returns whether any stream advanced. */
  private boolean skipMissingBatches(List<Deque<Segment>> queues) {
    Map<Integer, Long> lowestSequences = new HashMap<>();
    queues.stream()
        .flatMap(Deque::stream)
        .flatMap(segment -> getPendingRanges(segment).stream())
        .forEach(range -> lowestSequences.merge(range.stream(), range.from(), Math::min));
    lowestSequences
        .entrySet()
        .removeIf(entry -> entry.getValue() == frontier.get((int) entry.getKey()));
    lowestSequences.forEach(this::skipTo);
    return !lowestSequences.isEmpty();
  }

  private void skipTo(int stream, long sequence) {
    if (sequence > frontier.get(stream)) {
      gaps.addMissingRange(new StreamRange(stream, frontier.put(stream, sequence), sequence));
    }
  }

  private boolean continuesAllStreams(Segment segment) {
    return getPendingRanges(segment).stream().allMatch(this::isAtFrontier);
  }

  private boolean continuesAnyStream(Segment segment) {
    return getPendingRanges(segment).stream().anyMatch(this::isAtFrontier);
  }

  private boolean isAtFrontier(StreamRange range) {
    return range.from() == frontier.get(range.stream());
  }

  /** Returns the parts of a usable segment's ranges that are past the frontier and sealed. */
  private List<StreamRange> getPendingRanges(Segment segment) {
    List<StreamRange> pending = new ArrayList<>();
    if (exhaustedSegments.contains(segment)) {
      return pending;
    }
    for (StreamRange range : segment.getSummary().ranges()) {

      long from = Math.max(range.from(), frontier.get(range.stream()));
      long to = Math.min(range.to(), getLimit(range.stream()));
      if (from < to) {
        pending.add(new StreamRange(range.stream(), from, to));
      }
    }
    return pending;
  }

  private static List<Deque<Segment>> toQueues(List<List<Segment>> segmentsByCopy) {
    List<Deque<Segment>> queues = new ArrayList<>();
    segmentsByCopy.forEach(segments -> queues.add(new ArrayDeque<>(segments)));
    return queues;
  }
}
