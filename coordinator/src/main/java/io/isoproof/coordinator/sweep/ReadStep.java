package io.isoproof.coordinator.sweep;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.run.state.SweepProgress;
import io.isoproof.workload.KeySelection;
import java.util.ArrayList;
import java.util.List;

/** Reads every key on every node, unless the test reads each older key on only one. */
final class ReadStep extends PassStep {
  private final boolean needsFinalProbe;
  private final long initialReadCount;
  private long lastReadCount;
  private long lastReadMillis;

  /** Starts to read the keys that have been live up to {@code counts}. */
  ReadStep(SweptCluster cluster, InvocationCounts counts, boolean needsFinalProbe) {
    super(cluster, SweepState.READ);
    this.needsFinalProbe = needsFinalProbe;
    List<KeySelection> keys = new ArrayList<>(List.of(cluster.marker));
    int shareCount = cluster.reads.getParallelism();
    for (int index = 0; index < shareCount; index++) {
      keys.add(cluster.plan.selectRecentKeys(counts, index, shareCount));
    }
    cluster.plan.selectIndexBuckets(counts).ifPresent(keys::add);
    cluster.reads.replaceReads(keys, cluster.plan.listOlderRanges(), (_, _, _, _) -> true);
    cluster.evidence.startReads(cluster.plan.keyLayout.countKeys(counts));
    initialReadCount = cluster.tasks.countSweptKeys(cluster.nodes);
  }

  /** The processes report once a second, so the rate counts only the time up to a new count. */
  SweepProgress measureProgress() {
    long readCount = cluster.tasks.countSweptKeys(cluster.nodes) - initialReadCount;
    if (readCount != lastReadCount) {
      lastReadCount = readCount;
      lastReadMillis = getElapsedMillis();
    }
    long totalCount = cluster.countReads();
    return new SweepProgress(Math.clamp(readCount, 0, totalCount), totalCount, lastReadMillis);
  }

  @Override
  void evaluatePass(long passStartMillis, boolean awaitsNode) {
    if (cluster.reads.isFinished()) {
      enterStep(new ListStep(cluster, new Rereads(cluster, needsFinalProbe)));
    }
  }
}
