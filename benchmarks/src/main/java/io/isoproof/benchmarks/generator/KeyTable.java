package io.isoproof.benchmarks.generator;

import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.UniqueNumbers;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and rotates keys with the real workload's {@link KeySpace}, and archives them. Permanent
 * keys have the slots after those of the key space. The simulation thread owns it.
 */
final class KeyTable {
  private static final int SLOT_BATCH_SIZE = 1 << 16;
  private static final long FIRST_PERMANENT_KEY = 1L << 48;

  private final GeneratorOptions options;
  private final KeySpace keySpace;
  private final SplittableRandom slotRandom;
  private final KeyArchive archive;
  private final SimulatedKey[] liveKeys;
  private final Queue<SimulatedKey> retiredKeys = new ArrayDeque<>();
  private CompletableFuture<int[]> nextSlots;
  private int[] slots = new int[0];
  private int slotIndex;

  KeyTable(GeneratorOptions options, SplittableRandom random, KeyArchive archive) {
    this.options = options;
    this.archive = archive;
    slotRandom = random.split();
    keySpace = new KeySpace(options.workload(), options.workerCount());
    liveKeys = new SimulatedKey[keySpace.getSlotCount() + options.keys().permanentCount()];
    Arrays.setAll(liveKeys, slot -> createKey(slot, 0));
    nextSlots = CompletableFuture.supplyAsync(this::chooseSlots);
  }

  SimulatedKey chooseKey(long transactionIndex) {
    if (slotIndex == slots.length) {
      slots = nextSlots.join();
      slotIndex = 0;
      nextSlots = CompletableFuture.supplyAsync(this::chooseSlots);
    }
    int slot = slots[slotIndex++];
    if (liveKeys[slot].isRetiredAt(transactionIndex)) {
      retiredKeys.add(liveKeys[slot]);
      liveKeys[slot] = createKey(slot, transactionIndex);
    }
    return liveKeys[slot];
  }

  /**
   * Returns a key that is due for its retirement read, with a reference that the caller releases.
   */
  @Nullable SimulatedKey pollRetiredKey() {
    // The backlog delays the read until the appends that were in flight at retirement have
    // finished.
    return retiredKeys.size() > options.workerCount() ? retiredKeys.poll() : null;
  }

  long allocateElement(SimulatedKey key, int stream) {
    return scrambleIfSparse(UniqueNumbers.encodeNumber(stream, key.incrementAppendCount(stream)));
  }

  void releaseKey(SimulatedKey key) {
    if (key.removeReference()) {
      archive.addList(key.getId(), key.getElements(), key.getLength());
    }
  }

  void releaseAllKeys() {
    retiredKeys.forEach(this::releaseKey);
    Arrays.stream(liveKeys).forEach(this::releaseKey);
  }

  /** Applies a bijection, so distinct keys and elements stay distinct. */
  long scrambleIfSparse(long value) {
    return options.keys().sparse() ? HashCommon.murmurHash3(value) : value;
  }

  /** Runs on another thread, one call at a time. */
  private int[] chooseSlots() {
    int[] batch = new int[SLOT_BATCH_SIZE];
    Arrays.setAll(
        batch,
        _ ->
            slotRandom.nextDouble() < options.keys().permanentFraction()
                ? slotRandom.nextInt(keySpace.getSlotCount(), liveKeys.length)
                : keySpace.chooseSlot(slotRandom));
    return batch;
  }

  private SimulatedKey createKey(int slot, long transactionIndex) {
    if (slot >= keySpace.getSlotCount()) {
      return new SimulatedKey(
          scrambleIfSparse(FIRST_PERMANENT_KEY + slot), Long.MAX_VALUE, options.streamCount());
    }
    long generation = keySpace.getGeneration(slot, transactionIndex);
    return new SimulatedKey(
        scrambleIfSparse(keySpace.getKey(slot, generation)),
        keySpace.getRetirementTotal(slot, generation),
        options.streamCount());
  }
}
