package io.isoproof.history.run;

import io.isoproof.history.Gap;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.Pairing;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentSummary;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the invocations that have no completion. The summaries' pairing balances name the streams
 * that have any, and a backward scan of such a stream stops as soon as its balance is explained.
 * Used once, by one thread.
 */
final class UnpairedInvocations {
  private final Map<Integer, StreamState> unbalancedStreams = new TreeMap<>();

  private static final class StreamState {
    /** Numbers that have a completion, but no invocation in the blocks scanned so far. */
    final LongOpenHashSet closed = new LongOpenHashSet();

    final Map<Long, Request> unpaired = new TreeMap<>();
    long unexplainedBalance;

    StreamState(long balance) {
      unexplainedBalance = balance;
    }
  }

  UnpairedInvocations(List<StoredBlock> blocks) {
    Int2LongOpenHashMap balances = new Int2LongOpenHashMap();
    for (StoredBlock block : blocks) {
      SegmentSummary summary = block.getSummary();
      for (int index = 0; index < summary.ranges().size(); index++) {
        balances.addTo(
            summary.ranges().get(index).stream(), summary.pairingBalances().getLong(index));
      }
    }
    balances.forEach(
        (stream, balance) -> {
          if (balance != 0) {
            unbalancedStreams.put(stream, new StreamState(balance));
          }
        });
    blocks.reversed().forEach(this::scanBlock);
  }

  /**
   * Returns the invocations as indeterminate transactions. It is unknown when and as which process
   * they ran, so each has no start and a negative process ID of its own.
   */
  List<RecordedTransaction> getTransactions() {
    List<RecordedTransaction> transactions = new ArrayList<>();
    unbalancedStreams.forEach(
        (stream, state) -> {
          Timing timing =
              new Timing(stream, Timing.NO_START, Timing.NO_END, Timing.UNKNOWN, Timing.UNKNOWN);
          state.unpaired.forEach(
              (invocation, request) -> {
                long process = -1L - transactions.size();
                String error = "no completion was recorded";
                Completion completion =
                    new Completion(
                        invocation, Outcome.INDETERMINATE, process, timing, null, error, null);
                transactions.add(completion.toTransaction(request));
              });
        });
    return transactions;
  }

  /** Reports each stream that has all its batches but a completion too many. */
  void reportExcessCompletions(GapList gaps) {
    unbalancedStreams.forEach(
        (stream, state) -> {
          if (state.unexplainedBalance != 0 && !gaps.hasMissingRange(stream)) {
            String description =
                "Stream " + stream + " has a completion that pairs with no recorded invocation.";
            gaps.addGap(new Gap("stream " + stream, 0, Gap.UNBOUNDED, description));
          }
        });
  }

  private void scanBlock(StoredBlock block) {
    Pairing pairing = null;
    for (Map.Entry<Integer, StreamState> entry : unbalancedStreams.entrySet()) {
      StreamState state = entry.getValue();
      if (state.unexplainedBalance == 0) {
        continue;
      }
      int streamIndex = block.getSummary().findStreamIndex(entry.getKey());
      if (streamIndex >= 0) {
        pairing = pairing != null ? pairing : block.readSection(Segment::readPairing);
        scanStream(pairing, streamIndex, state);
      }
    }
  }

  private static void scanStream(Pairing pairing, int streamIndex, StreamState state) {
    state.closed.addAll(pairing.getClosedInvocations(streamIndex));
    for (long invocation : pairing.getOpenInvocations(streamIndex)) {
      if (!state.closed.remove(invocation)) {
        Request request = new Request();
        pairing.readRequest(streamIndex, invocation, request);
        state.unpaired.put(invocation, request);
        state.unexplainedBalance -= Pairing.hashInvocation(invocation);
      }
    }
  }
}
