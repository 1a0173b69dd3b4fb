package io.isoproof.recorder.replica;

import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.StreamCounts;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stream lengths that some recorder holds unless a majority has lost data. They come from other
 * processes, so they can expose an old disk, which looks intact. Only those that this recorder's
 * disk lacks are kept. Owned by the replica's thread.
 */
final class RequiredLengths {
  private final Storage storage;
  private final Map<Integer, Long> lengthsByStream = new TreeMap<>();

  RequiredLengths(Storage storage) {
    this.storage = storage;
    addLengths(storage.getRequiredLengths());
  }

  void addLength(int stream, long length) {
    if (length > storage.getLength(stream)) {
      lengthsByStream.merge(stream, length, Math::max);
    }
  }

  void addLengths(StreamCounts lengths) {
    for (int i = 0; i < lengths.size(); i++) {
      addLength(lengths.getStreamAt(i), lengths.getCountAt(i));
    }
  }

  /**
   * Adds the lengths that enough of {@code votes} report to form a majority with this recorder.
   * Requires that this recorder has lost data, and that {@code votes} are a majority.
   */
  void addVotes(List<Summary> votes, int recorderCount) {
    int holderCount = Quorums.getMajoritySize(recorderCount) - 1;
    for (Summary vote : votes) {
      for (int i = 0; i < vote.lengths().size(); i++) {
        int stream = vote.lengths().getStreamAt(i);
        long[] lengths =
            votes.stream().mapToLong(each -> each.lengths().getCount(stream)).toArray();
        Arrays.sort(lengths);
        addLength(stream, lengths[lengths.length - holderCount]);
      }
    }
  }

  /** Returns the required length of each stream that is shorter on this recorder's disk. */
  StreamCounts getMissingLengths() {
    lengthsByStream
        .entrySet()
        .removeIf(entry -> entry.getValue() <= storage.getLength(entry.getKey()));
    return StreamCounts.copyOf(lengthsByStream);
  }

  /**
   * Returns whether this recorder and the sender of each of {@code summaries} lacked the same batch
   * when they knew that it was required.
   */
  boolean isBatchMissingFromAll(Collection<Summary> summaries) {
    return lengthsByStream.entrySet().stream()
        .anyMatch(
            entry -> {
              int stream = entry.getKey();
              long requiredLength = entry.getValue();
              long storedLength = storage.getLength(stream);
              for (Summary summary : summaries) {
                requiredLength =
                    Math.min(requiredLength, summary.missingLengths().getCount(stream));
                storedLength = Math.max(storedLength, summary.lengths().getCount(stream));
              }
              return storedLength < requiredLength;
            });
  }
}
