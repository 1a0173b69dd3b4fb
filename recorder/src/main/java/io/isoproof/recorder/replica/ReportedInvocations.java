package io.isoproof.recorder.replica;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.protocol.InvocationCounter;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamInvocations;
import java.util.ArrayList;
import java.util.List;

/**
 * The highest counts of recorded invocations that writers and peers have reported for each stream.
 * Owned by the replica's thread.
 */
final class ReportedInvocations {
  private final InvocationCounter sums = new InvocationCounter();
  private final List<InvocationCounter> countersByKeySpace = new ArrayList<>();

  void updateStream(int stream, InvocationCounts counts) {
    sums.update(stream, counts.computeSum());
    for (int index = 0; index < counts.countByKeySpace().size(); index++) {
      getCounter(index).update(stream, counts.countByKeySpace().get(index));
    }
  }

  void updateStreams(StreamInvocations invocations) {
    sums.updateAll(invocations.sums());
    for (int index = 0; index < invocations.byKeySpace().size(); index++) {
      getCounter(index).updateAll(invocations.byKeySpace().get(index));
    }
  }

  long getSum() {
    return sums.getTotal();
  }

  /** Returns the counts of all streams together, which writers are told. */
  InvocationCounts sumStreams() {
    return divideSum(sums.getTotal());
  }

  /**
   * Also covers the invocations of the {@code stored} batches, whose key spaces are not known. So
   * no failure makes a total smaller than one that a writer was told.
   */
  InvocationCounts computeUpperBounds(StreamCounts stored) {
    InvocationCounter known = new InvocationCounter();
    known.updateAll(sums.getCounts());
    known.updateAll(stored);
    return divideSum(known.getTotal());
  }

  StreamInvocations copyStreams() {
    return new StreamInvocations(
        sums.getCounts(), countersByKeySpace.stream().map(InvocationCounter::getCounts).toList());
  }

  private InvocationCounts divideSum(long sum) {
    return InvocationCounts.divideSum(
        sum, countersByKeySpace.stream().map(InvocationCounter::getTotal).toList());
  }

  private InvocationCounter getCounter(int keySpaceIndex) {
    if (keySpaceIndex == countersByKeySpace.size()) {
      countersByKeySpace.add(new InvocationCounter());
    }
    return countersByKeySpace.get(keySpaceIndex);
  }
}
