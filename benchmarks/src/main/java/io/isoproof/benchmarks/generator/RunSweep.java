package io.isoproof.benchmarks.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.batch.Request;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.SweepShare;
import io.isoproof.workload.generator.TransactionGenerator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the final sweep of a {@link RunSimulation}. It reads the recent keys on every node. It
 * reads the older ones once and names no node, because only a checker knows their digests. One
 * thread owns it.
 */
final class RunSweep {
  private static final int KEYS_PER_TRANSACTION = 1_000;
  private static final long TRANSACTION_MICROS = 1_000;
  private static final long SETTLE_MICROS = 2_000_000;

  private final RunOptions options;
  private final SimulatedRecorder recorder;
  private final List<SnapshotStore> stores;
  private final SnapshotStore.Snapshot snapshot = new SnapshotStore.Snapshot();
  private long nowMicros;

  RunSweep(
      RunOptions options, SimulatedRecorder recorder, List<SnapshotStore> stores, long nowMicros) {
    this.options = options;
    this.recorder = recorder;
    this.stores = stores;
    this.nowMicros = nowMicros;
  }

  void sweepKeys(InvocationCounts lastCounts) {
    advanceTime(SETTLE_MICROS);
    recorder.finishSegment();
    InvocationCounts retiredCounts = options.rewindCounts(lastCounts);
    List<KeyLayout> layouts =
        IntStream.range(0, stores.size()).mapToObj(options::createLayout).toList();
    List<List<LongList>> recentChunks =
        layouts.stream()
            .map(
                layout ->
                    new SweepShare(layout, retiredCounts, lastCounts, 0, 1, KEYS_PER_TRANSACTION)
                        .streamChunks()
                        .toList())
            .toList();
    // The clusters are read at the same time, so a segment rarely has two reads of one key.
    for (int chunk = 0; chunk < recentChunks.getFirst().size(); chunk++) {
      for (int node = 1; node <= options.nodeCount(); node++) {
        for (int cluster = 0; cluster < stores.size(); cluster++) {
          readKeys(
              cluster,
              recentChunks.get(cluster).get(chunk),
              "n" + (cluster * options.nodeCount() + node));
        }
      }
    }
    for (int range : layouts.getFirst().listRetiredRanges(retiredCounts)) {
      for (int cluster = 0; cluster < stores.size(); cluster++) {
        readKeys(cluster, layouts.get(cluster).listRetiredKeys(range, retiredCounts), null);
      }
    }
    advanceTime(2 * ClockSampler.SAMPLE_INTERVAL_MICROS);
  }

  private void readKeys(int clusterIndex, LongList keys, @Nullable String node) {
    List<MicroOperation> reads = TransactionGenerator.createReads(keys);
    long process = options.getProcessIds().getSweepId(clusterIndex);
    Request request = recorder.prepareRequest(reads, SweepKind.PINNED);
    long invocation = recorder.addInvocation(process);
    stores.get(clusterIndex).takeSnapshot(reads, snapshot);
    stores.get(clusterIndex).addResults(reads, snapshot, request);
    recorder.addCompletion(
        process, invocation, Outcome.OK, nowMicros + 1, nowMicros + TRANSACTION_MICROS, node);
    advanceTime(TRANSACTION_MICROS);
  }

  private void advanceTime(long micros) {
    nowMicros += micros;
    var _ = recorder.sendDueBatches(nowMicros);
  }
}
