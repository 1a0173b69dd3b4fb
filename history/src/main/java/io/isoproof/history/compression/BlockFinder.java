package io.isoproof.history.compression;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Guesses where a block starts in a range from the middle of a DEFLATE stream. */
final class BlockFinder {
  static final int NOT_FOUND = -1;

  /** A candidate is accepted if this much input after it inflates without an error. */
  private static final int TRIAL_BYTES = 32 << 10;

  private static final int NON_FINAL_DYNAMIC_BLOCK = 0b100;
  private static final int MAX_EXTRA_CODE_COUNT = 29;
  private static final int CODE_LENGTHS_BIT = 17;
  private static final int CODE_SPACE = 1 << 7;

  private BlockFinder() {}

  /** Returns the bit offset of the first plausible non-final dynamic block, or NOT_FOUND. */
  static int findBlockStart(byte[] chunk) {
    ByteBuffer bits = ByteBuffer.wrap(chunk).order(ByteOrder.LITTLE_ENDIAN);
    byte[] scratch = new byte[Window.BYTES];
    try (Inflater inflater = new Inflater(true)) {
      for (int bit = 0; bit < (chunk.length - TRIAL_BYTES) * 8; bit++) {
        if (hasPlausibleHeader(bits, bit)
            && canInflate(inflater, chunk, bit, TRIAL_BYTES / 64, scratch)
            && canInflate(inflater, chunk, bit, TRIAL_BYTES, scratch)) {
          return bit;
        }
      }
    }
    return NOT_FOUND;
  }

  /** Tests BFINAL, BTYPE, HLIT and HDIST, and that the code for the code lengths is complete. */
  private static boolean hasPlausibleHeader(ByteBuffer bits, int bit) {
    long header = readBits(bits, bit);
    if ((header & 7) != NON_FINAL_DYNAMIC_BLOCK
        || (header >>> 3 & 31) > MAX_EXTRA_CODE_COUNT
        || (header >>> 8 & 31) > MAX_EXTRA_CODE_COUNT) {
      return false;
    }
    long lengths = readBits(bits, bit + CODE_LENGTHS_BIT);
    int usedSpace = 0;
    for (long count = (header >>> 13 & 15) + 4; count > 0; count--, lengths >>>= 3) {
      usedSpace += (CODE_SPACE >>> (lengths & 7)) & (CODE_SPACE - 1);
    }
    return usedSpace == CODE_SPACE;
  }

  /** Returns at least 57 bits, which hold the 19 code lengths that a header can have. */
  private static long readBits(ByteBuffer bits, int bit) {
    return bits.getLong(bit >>> 3) >>> (bit & 7);
  }

  private static boolean canInflate(
      Inflater inflater, byte[] chunk, int startBit, int byteCount, byte[] scratch) {
    inflater.reset();
    inflater.setDictionary(scratch);
    inflater.setInput(DeflateSplicer.copySuffix(chunk, startBit, startBit / 8 + byteCount));
    try {
      while (!inflater.needsInput() && !inflater.finished()) {
        inflater.inflate(scratch);
      }
      return !inflater.finished();
    } catch (DataFormatException _) {
      return false;
    }
  }
}
