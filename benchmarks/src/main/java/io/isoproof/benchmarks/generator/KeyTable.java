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
  private static final long NO_WIPE = Long.MAX_VALUE;
  private static final int PENDING_BATCH_COUNT = 3;
  private static final long FIRST_PERMANENT_KEY = 1L << 48;

  private final GeneratorOptions options;
  private final KeySpace keySpace;
  private final SimulationOutput output;
  private final SimulatedKey[] liveKeys;

  // Indexed by slot, these stay in the processor's cache, unlike fields of the keys.
  private final long[] retirementIndexes;
  private final int[] appendCounts;

  private final Queue<SimulatedKey> retiredKeys = new ArrayDeque<>();
  private final Queue<CompletableFuture<int[]>> pendingSlots = new ArrayDeque<>();
  private int[] slots = new int[0];
  private int slotIndex;
  private SplittableRandom random;
  private int inheritedKeyCount;

  /** The index of the transaction before which all lists are emptied, until that has happened. */
  private long wipeIndex;

  KeyTable(GeneratorOptions options, SplittableRandom random, SimulationOutput output) {
    this.options = options;
    this.output = output;
    this.random = random;
    wipeIndex = options.dataLoss() == DataLoss.WIPE ? options.transactionCount() / 2 : NO_WIPE;
    keySpace = options.createKeySpace();
    liveKeys = new SimulatedKey[keySpace.getSlotCount() + options.keys().permanentCount()];
    retirementIndexes = new long[liveKeys.length];
    appendCounts = new int[Math.multiplyExact(liveKeys.length, options.streamCount())];
    Arrays.setAll(liveKeys, slot -> createKey(slot, 0));
  }

  /**
   * Makes all state but the live keys' contents a function of the arguments; see {@link Epochs}.
   */
  void beginEpoch(long transactionIndex, SplittableRandom epochRandom) {
    random = epochRandom;
    if (transactionIndex > wipeIndex) {
      wipeIndex = NO_WIPE;
    }
    pendingSlots.clear();
    slotIndex = slots.length;
    for (int slot = 0; slot < liveKeys.length; slot++) {
      rotateKeyIfRetired(slot, transactionIndex);
      liveKeys[slot].markInherited();
    }
    retiredKeys.forEach(this::releaseKey);
    retiredKeys.clear();
    inheritedKeyCount = liveKeys.length;
  }

  /** Returns whether a key that was live at the start of the epoch is still in use. */
  boolean hasInheritedKeys() {
    return inheritedKeyCount > 0;
  }

  /** Chooses a slot, and rotates its key if that has retired. */
  int chooseSlot(long transactionIndex) {
    if (transactionIndex >= wipeIndex) {
      wipeLiveKeys();
    }
    if (slotIndex == slots.length) {
      requestSlots();
      slots = pendingSlots.remove().join();
      slotIndex = 0;
    }
    int slot = slots[slotIndex++];
    rotateKeyIfRetired(slot, transactionIndex);
    return slot;
  }

  SimulatedKey getKey(int slot) {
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

  long allocateElement(int slot, int stream) {
    return scrambleIfSparse(
        UniqueNumbers.encodeNumber(stream, ++appendCounts[slot * options.streamCount() + stream]));
  }

  void releaseKey(SimulatedKey key) {
    if (key.removeReference()) {
      inheritedKeyCount -= key.isInherited() ? 1 : 0;
      boolean isLost =
          wipeIndex != NO_WIPE
              || (options.dataLoss() == DataLoss.KEY
                  && key.getId() == scrambleIfSparse(keySpace.getKey(0, 0)));
      if (!key.isReplaced()) {
        output.addFinalList(key.getId(), key.getElements(), isLost ? 0 : key.getLength());
      }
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

  /** Transactions in flight keep the old lists, so their appends are lost too. */
  private void wipeLiveKeys() {
    wipeIndex = NO_WIPE;
    for (int slot = 0; slot < liveKeys.length; slot++) {
      SimulatedKey old = liveKeys[slot];
      liveKeys[slot] = new SimulatedKey(old.getId());
      if (old.isInherited()) {
        // The key's append counts still depend on the previous epoch.
        liveKeys[slot].markInherited();
        inheritedKeyCount++;
      }
      old.markReplaced();
      releaseKey(old);
    }
  }

  private void rotateKeyIfRetired(int slot, long transactionIndex) {
    if (transactionIndex >= retirementIndexes[slot]) {
      retiredKeys.add(liveKeys[slot]);
      liveKeys[slot] = createKey(slot, transactionIndex);
    }
  }

  private void requestSlots() {
    while (pendingSlots.size() < PENDING_BATCH_COUNT) {
      pendingSlots.add(SlotChooser.chooseSlots(keySpace, options.keys(), random.nextLong()));
    }
  }

  private SimulatedKey createKey(int slot, long transactionIndex) {
    if (slot >= keySpace.getSlotCount()) {
      retirementIndexes[slot] = Long.MAX_VALUE;
      return new SimulatedKey(scrambleIfSparse(FIRST_PERMANENT_KEY + slot));
    }
    long generation = keySpace.getGeneration(slot, transactionIndex);
    retirementIndexes[slot] = keySpace.getRetirementTotal(slot, generation);
    Arrays.fill(appendCounts, slot * options.streamCount(), (slot + 1) * options.streamCount(), 0);
    return new SimulatedKey(scrambleIfSparse(keySpace.getKey(slot, generation)));
  }
}
