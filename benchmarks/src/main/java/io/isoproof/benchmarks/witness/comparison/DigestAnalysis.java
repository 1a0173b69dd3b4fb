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
import java.util.Set;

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

  /** Matches the calls of {@code process}, and returns the stream of each matched digest. */
  List<Integer> matchDigests(WitnessedProcess process) {
    List<Integer> streams = new ArrayList<>();
    for (List<PinnedEvent> events : process.listPinnedEventsByThread()) {
      int start = 0;
      while (start < events.size()) {
        start += Math.max(1, matchPrefix(events.subList(start, events.size()), streams));
      }
    }
    return streams;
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
  private int matchPrefix(List<PinnedEvent> events, List<Integer> streams) {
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
      if (candidates != null && !candidates.isEmpty()) {
        streams.add(candidates.remove());
        difference.addFingerprints(Side.WITNESS, new long[] {EMPTY_CALL, EMPTY_RESULT});
        difference.addFingerprints(
            Side.HISTORY,
            events.stream().limit(length).mapToLong(PinnedEvent::fingerprint).toArray());
        matchedDigestCount++;
        matchedCallCount += length / 2;
        return length;
      }
    }
    return 0;
  }

  /** Returns the first key of the range of {@code key}, as docs/history-format.md defines it. */
  private static long computeRangeKey(long key) {
    long width = Math.max(1_024, Long.highestOneBit(key % (1L << 40)) / 512);
    return key - key % width;
  }
}
