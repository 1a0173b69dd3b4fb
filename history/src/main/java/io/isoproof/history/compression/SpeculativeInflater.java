package io.isoproof.history.compression;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Inflates a range of blocks before its {@link Window} is known, into reusable buffers. One thread
 * owns an instance at a time.
 */
final class SpeculativeInflater {
  /** Bounds the memory that extremely compressible input takes. */
  private static final int MAX_OUTPUT_BYTES = 32 << 20;

  /** A call of the inflater delays garbage collection, so each must be short. */
  private static final int STEP_BYTES = 256 << 10;

  private static final byte[][] DICTIONARIES = {
    Window.createPlaceholders(false), Window.createPlaceholders(true)
  };

  private final byte[][] outputs = new byte[DICTIONARIES.length][0];
  private int length;

  /**
   * Inflates from {@code startBit} of {@code chunk} to {@code endBit} of {@code nextChunk}. Returns
   * false unless that range is a sequence of whole non-final blocks with output within the limit.
   */
  boolean tryInflateRange(byte[] chunk, int startBit, byte[] nextChunk, int endBit) {
    if (startBit == BlockFinder.NOT_FOUND || endBit == BlockFinder.NOT_FOUND) {
      return false;
    }
    List<byte[]> inputs =
        List.of(
            DeflateSplicer.copySuffix(chunk, startBit, chunk.length),
            DeflateSplicer.copyPrefix(nextChunk, endBit));
    return tryInflatePass(inputs, 0) && tryInflatePass(inputs, 1);
  }

  /** Returns the window after the range. Call this before {@link #resolveOutput}. */
  Window createNextWindow(Window window) {
    return window.createSuccessor(outputs[0], outputs[1], length);
  }

  /** Returns the output, which is valid until the next range is inflated. */
  ByteBuffer resolveOutput(Window window) {
    window.resolveOutput(outputs[0], outputs[1], length);
    return ByteBuffer.wrap(outputs[0], 0, length);
  }

  private boolean tryInflatePass(List<byte[]> inputs, int pass) {
    length = 0;
    try (Inflater inflater = new Inflater(true)) {
      inflater.setDictionary(DICTIONARIES[pass]);
      for (byte[] input : inputs) {
        inflater.setInput(input);
        int count;
        do {
          if (length + STEP_BYTES > MAX_OUTPUT_BYTES) {
            return false;
          }
          outputs[pass] = ByteArrays.grow(outputs[pass], length + STEP_BYTES, length);
          count = inflater.inflate(outputs[pass], length, STEP_BYTES);
          length += count;
        } while (count > 0);
      }
      return inflater.finished() && inflater.getRemaining() == 0;
    } catch (DataFormatException _) {
      return false;
    }
  }
}
