package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.finishing.KeyFinalizer.Finalization;

/**
 * Packs an archived key's index entry into a non-zero long. From the lowest bit on, it has the
 * key's {@link Finalization}, the address of its newest record, and its reader in the final sweep.
 * The reader is here so that the sweep writes no record for a typical key.
 */
@SuppressWarnings("EnumOrdinal") // A handle never outlives its process.
public final class ArchiveHandle {
  /** The entry of a key that has been restored. */
  static final long RESTORED = 1;

  static final int NO_SWEEP_READER = -1;

  /** The address of a record is a multiple of this many bytes. */
  static final int ALIGNMENT = 8;

  private static final Finalization[] FINALIZATIONS = Finalization.values();
  private static final int FINALIZATION_MASK = 3;
  private static final int ADDRESS_BITS = 48;
  private static final int SWEEP_SHIFT = ADDRESS_BITS - 1;
  private static final long ADDRESS_MASK = ((1L << SWEEP_SHIFT) - 1) & ~FINALIZATION_MASK;
  private static final int MAX_SWEEP_OFFSET = (1 << (Long.SIZE - SWEEP_SHIFT)) - 3;

  /** Stands for a reader in the final sweep that is stored in the key's records. */
  private static final long STORED_SWEEP_READER = MAX_SWEEP_OFFSET + 1;

  private ArchiveHandle() {}

  static long pack(long address, Finalization finalization) {
    return replaceAddress(finalization.ordinal(), address);
  }

  /** Returns whether an index entry, or the absence of one, is a handle. */
  public static boolean isArchived(long entry) {
    return (entry & ADDRESS_MASK) != 0;
  }

  public static long getAddress(long handle) {
    return (handle & ADDRESS_MASK) << 1;
  }

  static long replaceAddress(long handle, long address) {
    if ((address & ~(ADDRESS_MASK << 1)) != 0) {
      throw new IllegalStateException(
          "address " + address + " is unaligned or has more than " + ADDRESS_BITS + " bits");
    }
    return (handle & ~ADDRESS_MASK) | address >>> 1;
  }

  static Finalization getFinalization(long handle) {
    return FINALIZATIONS[(int) handle & FINALIZATION_MASK];
  }

  static long markComplete(long handle) {
    return (handle & ~FINALIZATION_MASK) | Finalization.COMPLETE.ordinal();
  }

  /** Returns the reader's rank minus the sweep's first rank, or {@link #NO_SWEEP_READER}. */
  static int getSweepOffset(long handle) {
    int offset = (int) (handle >>> SWEEP_SHIFT) - 1;
    return offset == STORED_SWEEP_READER ? NO_SWEEP_READER : offset;
  }

  static boolean isSwept(long handle) {
    return handle >>> SWEEP_SHIFT != 0;
  }

  /** Returns whether an index entry is that of an archived key that the sweep has not read. */
  public static boolean isUnswept(long entry) {
    return isArchived(entry) && !isSwept(entry);
  }

  /** Returns whether an index entry's summary is the key's longest read. */
  public static boolean isSummed(long entry) {
    return isArchived(entry) && getFinalization(entry) == Finalization.COMPLETE;
  }

  static long markSwept(long handle) {
    return isSwept(handle) ? handle : addSweepOffset(handle, STORED_SWEEP_READER);
  }

  static boolean canAddSweepOffset(long handle, long offset) {
    return !isSwept(handle) && offset <= MAX_SWEEP_OFFSET;
  }

  static long addSweepOffset(long handle, long offset) {
    return handle | (offset + 1) << SWEEP_SHIFT;
  }
}
