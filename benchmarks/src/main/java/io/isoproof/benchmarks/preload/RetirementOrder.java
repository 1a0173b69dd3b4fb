package io.isoproof.benchmarks.preload;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.generator.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.Random;

/**
 * The keys of a run in the order of their last appends, in which a heap stores them. Each batch has
 * the keys of several steps, and each step's keys are shuffled.
 */
record RetirementOrder(KeyLayout layout, InvocationCounts finalCounts) {
  private static final int KEYS_PER_STEP = 1_000;
  private static final int STEPS_PER_BATCH = 20;

  int countBatches() {
    return Math.toIntExact(
        Math.ceilDiv(layout.countKeys(finalCounts), KEYS_PER_STEP * STEPS_PER_BATCH));
  }

  /** The last batch ends with the keys that are still live. */
  LongList listBatch(int batchIndex) {
    LongList batch = new LongArrayList();
    int stepCount = countBatches() * STEPS_PER_BATCH;
    for (int step = batchIndex * STEPS_PER_BATCH;
        step < (batchIndex + 1) * STEPS_PER_BATCH;
        step++) {
      InvocationCounts endCounts = scaleCounts(step + 1, stepCount);
      boolean isLastStep = step == stepCount - 1;
      LongList keys =
          LongArrayList.toList(
              layout
                  .streamLiveKeys(scaleCounts(step, stepCount), endCounts)
                  .filter(key -> isLastStep || layout.hasRetired(key, endCounts)));
      batch.addAll(LongLists.shuffle(keys, new Random(step)));
    }
    return batch;
  }

  private InvocationCounts scaleCounts(int step, int stepCount) {
    return new InvocationCounts(
        finalCounts.otherCount() * step / stepCount,
        finalCounts.countByKeySpace().stream().map(count -> count * step / stepCount).toList());
  }
}
