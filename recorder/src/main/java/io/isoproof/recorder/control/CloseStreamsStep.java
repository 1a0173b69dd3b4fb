package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.Votes;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Installs a fence on a majority and decides the final length of each stream that it closes.
 *
 * <p>The longest copy in any fenced majority includes every recorded batch. The step takes the
 * majority with the shortest copies, and completes once a majority holds that length. Recorders
 * copy from each other meanwhile, so no particular recorder is needed. A worker stream that {@link
 * WorkerStreamCloser} has closed keeps its final length.
 */
final class CloseStreamsStep implements Step {
  private final Votes votes;
  private final Fence fence;
  private final Consumer<StreamCounts> onClosed;

  CloseStreamsStep(Votes votes, Fence fence, Consumer<StreamCounts> onClosed) {
    this.votes = votes;
    this.fence = fence;
    this.onClosed = onClosed;
  }

  @Override
  public void sendRequests() {
    votes.requestVotes(fence, SealedLengths.NONE);
  }

  @Override
  public void onReply(Message reply) {
    List<Summary> copies = votes.findVotes(this::hasFence);
    if (copies.size() < votes.getMajoritySize()) {
      return;
    }
    Map<Integer, Long> finalLengths = new TreeMap<>();
    for (int stream : findClosedStreams(copies)) {
      OptionalLong finalLength = decideLength(copies, votes.getMajoritySize(), stream);
      if (finalLength.isEmpty()) {
        return;
      }
      finalLengths.put(stream, finalLength.getAsLong());
    }
    onClosed.accept(StreamCounts.copyOf(votes.getClosedStreams().truncateLengths(finalLengths)));
  }

  /**
   * Returns the final length of {@code stream}, once a majority holds it.
   *
   * @param copies the votes of recorders that refuse the stream's writer
   */
  static OptionalLong decideLength(List<Summary> copies, int majoritySize, int stream) {
    long[] lengths =
        copies.stream().mapToLong(copy -> copy.lengths().getCount(stream)).sorted().toArray();
    return lengths.length >= majoritySize
            && lengths[lengths.length - majoritySize] >= lengths[majoritySize - 1]
        ? OptionalLong.of(lengths[majoritySize - 1])
        : OptionalLong.empty();
  }

  private boolean hasFence(Summary vote) {
    Fence stored = vote.group().fence();
    return stored.epoch() >= fence.epoch() && stored.sealEpoch() >= fence.sealEpoch();
  }

  private int[] findClosedStreams(List<Summary> copies) {
    return copies.stream()
        .map(Summary::lengths)
        .flatMapToInt(copy -> IntStream.range(0, copy.size()).map(copy::getStreamAt))
        .filter(fence::isClosed)
        .distinct()
        .toArray();
  }
}
