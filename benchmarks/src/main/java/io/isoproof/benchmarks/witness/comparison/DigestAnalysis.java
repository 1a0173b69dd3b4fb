package io.isoproof.benchmarks.witness.comparison;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.benchmarks.witness.PinnedEvent;
import io.isoproof.benchmarks.witness.comparison.MultisetDifference.Side;
import io.isoproof.history.ControlRecord;
import io.isoproof.transport.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Removes from {@code difference} each digest of the history, together with the consecutive
 * witnessed calls of one thread whose lists have that sum. Owned by one thread.
 */
final class DigestAnalysis {
  private static final long EMPTY_CALL = Fingerprints.hashCall(List.of());
  private static final long EMPTY_RESULT =
      Fingerprints.hashResult(EMPTY_CALL, EventKind.OK, List.of());

  private final MultisetDifference difference;
  private final Map<Digest, ArrayDeque<Integer>> unmatchedStreamsByDigest = new HashMap<>();
  private long matchedDigestCount;
  private long matchedCallCount;
  private long heldCallCount;

  private record Digest(long firstKey, long high, long low) {}

  private interface RangeMatcher {
    /** Returns whether {@code events} are used for a digest of one of {@code candidateStreams}. */
    boolean matchRange(List<PinnedEvent> events, ArrayDeque<Integer> candidateStreams);
  }

  /** Considers the digests in {@code records} whose transactions are in {@code committedIds}. */
  DigestAnalysis(
      MultisetDifference difference, List<ControlRecord> records, Set<String> committedIds)
      throws JsonProcessingException {
    this.difference = difference;
    for (ControlRecord record : records) {
      JsonNode json = Json.MAPPER.readTree(record.json());
      if (json.path("type").asText().equals("DigestRecord")
          && committedIds.contains(json.path("transaction").asText())) {
        JsonNode fields = json.path("digest");
        Digest digest =
            new Digest(
                fields.path("firstKey").asLong(),
                fields.path("high").asLong(),
                fields.path("low").asLong());
        unmatchedStreamsByDigest
            .computeIfAbsent(digest, _ -> new ArrayDeque<>())
            .add(record.stream());
      }
    }
  }

  /** Returns the stream of each unmatched digest that is the sum of calls of {@code process}. */
  List<Integer> listCandidateStreams(WitnessedProcess process) {
    List<Integer> streams = new ArrayList<>();
    scanRanges(process, (_, candidates) -> streams.addAll(candidates));
    return streams;
  }

  /** Matches the calls of {@code process} with digests whose stream passes {@code isOwnStream}. */
  void matchDigests(WitnessedProcess process, Predicate<Integer> isOwnStream) {
    scanRanges(
        process,
        (events, candidates) -> {
          Optional<Integer> stream = candidates.stream().filter(isOwnStream).findFirst();
          if (stream.isPresent()) {
            candidates.remove(stream.get());
            removeMatch(events);
          }
          return stream.isPresent();
        });
  }

  private void removeMatch(List<PinnedEvent> events) {
    difference.addFingerprints(Side.WITNESS, new long[] {EMPTY_CALL, EMPTY_RESULT});
    difference.addFingerprints(
        Side.HISTORY, events.stream().mapToLong(PinnedEvent::fingerprint).toArray());
    matchedDigestCount++;
    matchedCallCount += events.size() / 2;
  }

  private void scanRanges(WitnessedProcess process, RangeMatcher matcher) {
    for (List<PinnedEvent> events : process.listPinnedEventsByThread()) {
      int start = 0;
      while (start < events.size()) {
        start += Math.max(1, matchPrefix(events.subList(start, events.size()), matcher));
      }
    }
  }

  /**
   * A session holds the reads of one range until it has their sum. So a dead {@code process} may
   * have recorded nothing of each thread's last range.
   */
  void removeHeldCalls(WitnessedProcess process) {
    for (List<PinnedEvent> events : process.listPinnedEventsByThread()) {
      long rangeKey = computeRangeKey(events.getLast().firstKey());
      for (PinnedEvent event : events.reversed()) {
        if (computeRangeKey(event.firstKey()) != rangeKey) {
          break;
        }
        if (difference.removeExcess(Side.WITNESS, event.fingerprint())
            && Fingerprints.getKind(event.fingerprint()) == EventKind.CALL) {
          heldCallCount++;
        }
      }
    }
  }

  String formatText() {
    return String.format(
        Locale.ROOT,
        "Digests: %,d match %,d witnessed calls; dead processes held %,d reads of a range%n",
        matchedDigestCount,
        matchedCallCount,
        heldCallCount);
  }

  /** Returns the length of the prefix of {@code events} that was matched with a digest, or 0. */
  private int matchPrefix(List<PinnedEvent> events, RangeMatcher matcher) {
    long rangeKey = computeRangeKey(events.getFirst().firstKey());
    long high = 0;
    long low = 0;
    for (int length = 2; length <= events.size(); length += 2) {
      PinnedEvent result = events.get(length - 1);
      if (Fingerprints.getKind(result.fingerprint()) != EventKind.OK
          || computeRangeKey(result.firstKey()) != rangeKey
          || !difference.hasExcess(Side.WITNESS, result.fingerprint())) {
        break;
      }
      high += result.high();
      low += result.low();
      ArrayDeque<Integer> candidates =
          unmatchedStreamsByDigest.get(new Digest(rangeKey, high, low));
      if (candidates != null && matcher.matchRange(events.subList(0, length), candidates)) {
        return length;
      }
    }
    return 0;
  }

  /**
   * Returns the first key of the range of {@code key}, as docs/internals/history-format.md defines
   * it.
   */
  private static long computeRangeKey(long key) {
    long relativeKey = key % (1L << 40);
    if (relativeKey >= 600_000_000_000L && relativeKey < 960L << 30) {
      return key - relativeKey % 2_000;
    }
    long width = Math.max(1_024, Long.highestOneBit(relativeKey) / 512);
    return key - key % width;
  }
}
