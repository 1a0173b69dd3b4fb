package io.isoproof.benchmarks.generator;

import io.isoproof.workload.generator.KeySpace;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses key slots in batches, off the simulation thread. Permanent keys follow the key space's
 * slots.
 */
final class SlotChooser {
  private static final int BATCH_SIZE = 1 << 18;

  private SlotChooser() {}

  /** The task reads no object that the simulation writes, which would cause false sharing. */
  static CompletableFuture<int[]> chooseSlots(
      KeySpace keySpace, GeneratorOptions.Keys keys, long seed) {
    return CompletableFuture.supplyAsync(
        () -> {
          SplittableRandom random = new SplittableRandom(seed);
          int[] slots = new int[BATCH_SIZE];
          Arrays.setAll(
              slots,
              _ ->
                  random.nextDouble() < keys.permanentFraction()
                      ? keySpace.getSlotCount() + random.nextInt(keys.permanentCount())
                      : keySpace.chooseSlot(random));
          return slots;
        });
  }
}
