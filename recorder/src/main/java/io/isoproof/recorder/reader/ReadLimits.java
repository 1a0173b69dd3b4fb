package io.isoproof.recorder.reader;

import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.Votes;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** How far each stream may be read. The limits only grow. Owned by one thread. */
final class ReadLimits {
  private final Int2LongOpenHashMap limits = new Int2LongOpenHashMap();

  long getLimit(int stream) {
    return limits.get(stream);
  }

  StreamCounts getLimits() {
    return StreamCounts.copyOf(limits);
  }

  void raiseLimits(StreamCounts lengths) {
    for (int index = 0; index < lengths.size(); index++) {
      limits.mergeLong(lengths.getStreamAt(index), lengths.getCountAt(index), Math::max);
    }
  }

  /**
   * Raises the limits of the streams in {@code latest} to what a majority of {@code votes} holds.
   * Every seal includes those batches, if no vote was sent after sealing began. Later, recorders
   * also copy from each other the batches that the seal leaves out. The same holds for the closure
   * of one stream, until a majority has its final length.
   */
  void addVotes(Summary latest, Votes votes) {
    List<Summary> unsealed = votes.findVotes(vote -> vote.group().fence().sealEpoch() == 0);
    long[] lengths = new long[unsealed.size()];
    int majorityIndex = lengths.length - votes.getMajoritySize();
    for (int index = 0; majorityIndex >= 0 && index < latest.lengths().size(); index++) {
      int stream = latest.lengths().getStreamAt(index);
      boolean closed = latest.group().closedStreams().isClosed(stream);
      Arrays.setAll(
          lengths,
          vote ->
              closed
                  ? getFinalLength(unsealed.get(vote), stream)
                  : getOpenLength(unsealed.get(vote), stream));
      Arrays.sort(lengths);
      limits.mergeLong(stream, lengths[majorityIndex], Math::max);
    }
  }

  private static long getOpenLength(Summary vote, int stream) {
    return vote.group().closedStreams().isClosed(stream) ? 0 : vote.lengths().getCount(stream);
  }

  private static long getFinalLength(Summary vote, int stream) {
    return vote.group().closedStreams().findFinalLength(stream).orElse(0);
  }
}
