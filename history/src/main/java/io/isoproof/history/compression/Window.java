package io.isoproof.history.compression;

import java.util.Arrays;

/**
 * The 32 KiB of output before a block boundary, from which later blocks may copy. Immutable.
 *
 * <p>A range whose window is not known yet is inflated twice, with two placeholder dictionaries
 * that differ at every index. Where the two outputs agree, the byte is a literal. Where they
 * differ, the pair of bytes identifies an index of the window.
 */
final class Window {
  static final int BYTES = 32 << 10;
  private static final int LITERAL_COUNT = 256;

  /** Each byte value, and then the window. */
  private final byte[] symbols = new byte[LITERAL_COUNT + BYTES];

  /** Creates the window at the start of a stream. */
  Window() {
    for (int literal = 0; literal < LITERAL_COUNT; literal++) {
      symbols[literal] = (byte) literal;
    }
  }

  /** Returns the placeholder dictionary of the first pass or of the second. */
  static byte[] createPlaceholders(boolean isSecondPass) {
    byte[] dictionary = new byte[BYTES];
    for (int index = 0; index < BYTES; index++) {
      int symbol = LITERAL_COUNT + index;
      dictionary[index] = (byte) (isSecondPass ? symbol ^ (symbol >>> 8) : symbol);
    }
    return dictionary;
  }

  byte[] copyBytes() {
    return Arrays.copyOfRange(symbols, LITERAL_COUNT, symbols.length);
  }

  /** Overwrites {@code first} with the true output, given the outputs of both passes. */
  void resolveOutput(byte[] first, byte[] second, int length) {
    for (int index = 0; index < length; index++) {
      first[index] = resolveByte(first[index], second[index]);
    }
  }

  /** Returns the window after the range that has these unresolved outputs. */
  Window createSuccessor(byte[] first, byte[] second, int length) {
    Window successor = new Window();
    for (int index = 0; index < BYTES; index++) {
      int offset = length - BYTES + index;
      successor.symbols[LITERAL_COUNT + index] =
          offset < 0
              ? symbols[symbols.length + offset]
              : resolveByte(first[offset], second[offset]);
    }
    return successor;
  }

  private byte resolveByte(byte first, byte second) {
    return symbols[((first ^ second) & 0xFF) << 8 | (first & 0xFF)];
  }
}
