package io.isoproof.history.compression;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * Cuts a DEFLATE stream (RFC 1951) at block boundaries. These are bit offsets, but an {@link
 * java.util.zip.Inflater} starts only at a byte and stops only after a final block.
 */
final class DeflateSplicer {
  /**
   * A non-final dynamic block whose only symbol is the end of the block. Its length is odd, so
   * repeating it reaches every bit of a byte.
   */
  private static final BitSet EMPTY_BLOCK =
      BitSet.valueOf(HexFormat.of().parseHex("04e081000000000010fc5f03"));

  private static final int EMPTY_BLOCK_BITS = 93;
  private static final int BLOCK_HEADER_BITS = 3;
  private static final int STORED_LENGTH_BYTES = 4;

  private DeflateSplicer() {}

  /**
   * Returns the bits of {@code source} from {@code startBit} up to byte {@code endOffset}, after
   * empty blocks. Shifting the bits instead would misalign stored blocks.
   */
  static byte[] copySuffix(byte[] source, int startBit, int endOffset) {
    int paddingBits = 0;
    while (paddingBits % 8 != startBit % 8) {
      paddingBits += EMPTY_BLOCK_BITS;
    }
    int length = endOffset - startBit / 8;
    byte[] result = new byte[paddingBits / 8 + length];
    System.arraycopy(source, startBit / 8, result, paddingBits / 8, length);
    for (int bit = 0; bit < paddingBits; bit++) {
      setBit(result, bit, EMPTY_BLOCK.get(bit % EMPTY_BLOCK_BITS));
    }
    return result;
  }

  /** Returns the bits of {@code source} before {@code endBit}, and an empty final stored block. */
  static byte[] copyPrefix(byte[] source, int endBit) {
    int length = Math.ceilDiv(endBit + BLOCK_HEADER_BITS, 8) + STORED_LENGTH_BYTES;
    byte[] result = Arrays.copyOf(source, length);
    // Only BFINAL and NLEN, the complement of the length, have bits set.
    for (int bit = endBit; bit < length * 8; bit++) {
      setBit(result, bit, bit == endBit || bit >= length * 8 - Short.SIZE);
    }
    return result;
  }

  private static void setBit(byte[] bytes, int bit, boolean value) {
    int mask = 1 << (bit % 8);
    bytes[bit / 8] = (byte) (value ? bytes[bit / 8] | mask : bytes[bit / 8] & ~mask);
  }
}
