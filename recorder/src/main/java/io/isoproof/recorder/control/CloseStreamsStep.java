package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.Votes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Installs a fence on a majority and decides the final length of each stream that it closes.
 *
 * <p>The longest copy in any fenced majority includes every recorded batch. The step takes the
 * majority with the shortest copies, and completes once a majority holds that length. Recorders
 * copy from each other meanwhile, so no particular recorder is needed.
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
    List<StreamCounts> copies =
        votes.findVotes(this::hasFence).stream().map(Summary::lengths).toList();
    int majoritySize = votes.getMajoritySize();
    if (copies.size() < majoritySize) {
      return;
    }
    Map<Integer, Long> finalLengths = new TreeMap<>();
    for (int stream : findClosedStreams(copies)) {
      long[] lengths = copies.stream().mapToLong(copy -> copy.getCount(stream)).sorted().toArray();
      long finalLength = lengths[majoritySize - 1];
      if (lengths[lengths.length - majoritySize] < finalLength) {
        return;
      }
      if (finalLength > 0) {
        finalLengths.put(stream, finalLength);
      }
    }
    onClosed.accept(StreamCounts.copyOf(finalLengths));
  }

  private boolean hasFence(Summary vote) {
    Fence stored = vote.group().fence();
    return stored.epoch() >= fence.epoch() && stored.sealEpoch() >= fence.sealEpoch();
  }

  private int[] findClosedStreams(List<StreamCounts> copies) {
    return copies.stream()
        .flatMapToInt(copy -> IntStream.range(0, copy.size()).map(copy::getStreamAt))
        .filter(fence::isClosed)
        .distinct()
        .toArray();
  }
}
