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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the invocations that have no completion. The summaries' pairing balances name the streams
 * that have any, and a backward scan of such a stream stops as soon as its balance is explained. No
 * scan reads a block that an earlier one covered. Thread-safe.
 */
final class UnpairedInvocations {
  private final Map<Integer, StreamState> unbalancedStreams = new TreeMap<>();
  private final Int2LongOpenHashMap balances = new Int2LongOpenHashMap();
  private int pairedBlockCount;

  private static final class StreamState {
    /** Numbers that have a completion, but no invocation in the blocks scanned so far. */
    final LongOpenHashSet closed = new LongOpenHashSet();

    final Map<Long, Request> unpaired = new TreeMap<>();
    long unexplainedBalance;

    StreamState(long balance) {
      unexplainedBalance = balance;
    }

    void addUnpaired(long invocation, Request request) {
      unpaired.put(invocation, request);
      unexplainedBalance -= Pairing.hashInvocation(invocation);
    }
  }

  synchronized int getPairedBlockCount() {
    return pairedBlockCount;
  }

  /** Pairs the blocks by which {@code blocks} has grown since the last call. */
  synchronized void pairNewBlocks(List<StoredBlock> blocks) {
    List<StoredBlock> newBlocks = blocks.subList(pairedBlockCount, blocks.size());
    pairedBlockCount = blocks.size();
    IntOpenHashSet changedStreams = new IntOpenHashSet();
    for (StoredBlock block : newBlocks) {
      SegmentSummary summary = block.getSummary();
      for (int index = 0; index < summary.ranges().size(); index++) {
        int stream = summary.ranges().get(index).stream();
        changedStreams.add(stream);
        balances.addTo(stream, summary.pairingBalances().getLong(index));
      }
    }
    Map<Integer, StreamState> earlierStates = new HashMap<>(unbalancedStreams);
    Map<Integer, StreamState> unexplained = new HashMap<>();
    for (int stream : changedStreams) {
      unbalancedStreams.remove(stream);
      if (balances.get(stream) != 0) {
        unexplained.put(stream, new StreamState(balances.get(stream)));
      }
    }
    unbalancedStreams.putAll(unexplained);
    newBlocks.reversed().forEach(block -> scanBlock(block, unexplained));
    unexplained.forEach(
        (stream, state) -> {
          StreamState earlier = earlierStates.get(stream);
          if (earlier != null) {
            earlier.unpaired.forEach(
                (invocation, request) -> {
                  if (!state.closed.remove((long) invocation)) {
                    state.addUnpaired(invocation, request);
                  }
                });
          }
        });
  }

  /**
   * Returns the invocations as indeterminate transactions. It is unknown when and as which process
   * they ran, so each has no start and a negative process ID of its own.
   */
  synchronized List<RecordedTransaction> getTransactions() {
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
  synchronized void reportExcessCompletions(GapList gaps) {
    unbalancedStreams.forEach(
        (stream, state) -> {
          if (state.unexplainedBalance != 0 && !gaps.hasMissingRange(stream)) {
            String description =
                "Stream " + stream + " has a completion that pairs with no recorded invocation.";
            gaps.addGap(new Gap("stream " + stream, 0, Gap.UNBOUNDED, description));
          }
        });
  }

  private static void scanBlock(StoredBlock block, Map<Integer, StreamState> unexplained) {
    unexplained.values().removeIf(state -> state.unexplainedBalance == 0);
    Pairing pairing = null;
    for (Map.Entry<Integer, StreamState> entry : unexplained.entrySet()) {
      int streamIndex = block.getSummary().findStreamIndex(entry.getKey());
      if (streamIndex >= 0) {
        pairing = pairing != null ? pairing : block.readSection(Segment::readPairing);
        scanStream(pairing, streamIndex, entry.getValue());
      }
    }
  }

  private static void scanStream(Pairing pairing, int streamIndex, StreamState state) {
    state.closed.addAll(pairing.getClosedInvocations(streamIndex));
    for (long invocation : pairing.getOpenInvocations(streamIndex)) {
      if (!state.closed.remove(invocation)) {
        Request request = new Request();
        pairing.readRequest(streamIndex, invocation, request);
        state.addUnpaired(invocation, request);
      }
    }
  }
}
