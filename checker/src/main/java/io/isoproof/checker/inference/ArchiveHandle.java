package io.isoproof.checker.inference;

/**
 * Packs an archived key's index entry into a non-zero long: the address of its summary, whether it
 * needs finishing, and its reader in the final sweep. The reader is here so that the sweep writes
 * to no summary, which may be in a scratch file.
 */
final class ArchiveHandle {
  static final int NO_SWEEP_READER = -1;

  private static final long NEEDS_FINISHING = 1;

  private static final int ADDRESS_BITS = 48;
  private static final int SWEEP_SHIFT = ADDRESS_BITS + 1;
  private static final int MAX_SWEEP_OFFSET = (1 << (Long.SIZE - SWEEP_SHIFT)) - 3;

  /** Stands for a reader in the final sweep that is stored in the key's records. */
  private static final long STORED_SWEEP_READER = MAX_SWEEP_OFFSET + 1;

  private ArchiveHandle() {}

  static long pack(long address, boolean needsFinishing) {
    if (address >>> ADDRESS_BITS != 0) {
      throw new IllegalStateException(
          "address " + address + " has more than " + ADDRESS_BITS + " bits");
    }
    return address << 1 | (needsFinishing ? NEEDS_FINISHING : 0);
  }

  static long getAddress(long handle) {
    return (handle & ((1L << SWEEP_SHIFT) - 1)) >>> 1;
  }

  /** Returns the result of {@link KeyFinisher#needsFinishing} for the archived state. */
  static boolean needsFinishing(long handle) {
    return (handle & NEEDS_FINISHING) != 0;
  }

  /** Returns the reader's rank minus the sweep's first rank, or {@link #NO_SWEEP_READER}. */
  static int getSweepOffset(long handle) {
    int offset = (int) (handle >>> SWEEP_SHIFT) - 1;
    return offset == STORED_SWEEP_READER ? NO_SWEEP_READER : offset;
  }

  static boolean isSwept(long handle) {
    return handle >>> SWEEP_SHIFT != 0;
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
