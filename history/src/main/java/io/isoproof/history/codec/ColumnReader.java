package io.isoproof.history.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Reads what a {@link ColumnWriter} wrote. Every method throws {@link HistoryFormatException} on
 * malformed input. One thread owns an instance.
 */
public final class ColumnReader {
  private final ByteReader input;
  private final int maxCount;
  private byte[] plane = ByteArrays.EMPTY_ARRAY;

  /** Creates a reader that refuses any count above {@code maxCount}. */
  public ColumnReader(ByteReader input, int maxCount) {
    this.input = input;
    this.maxCount = maxCount;
  }

  /** Starts loading the native zstd library, which takes long enough to overlap with other work. */
  public static void preloadDecompressor() {
    Thread.ofPlatform()
        .daemon()
        .name("zstd-preload")
        .start(() -> Zstd.decompress(Zstd.compress(new byte[1]), 1));
  }

  /** Takes over the scratch buffer of {@code previous}, which must not be used afterwards. */
  public void reuseBuffer(ColumnReader previous) {
    plane = previous.plane;
  }

  public int readCount(String name) {
    return input.readBoundedInt(name, maxCount);
  }

  public long[] readColumn(int count) {
    return readColumn(count, new long[count]);
  }

  /** Reads a column into {@code buffer}, or into a new array if that is too short. */
  public long[] readColumn(int count, long[] buffer) {
    long[] values = LongArrays.grow(buffer, count, 0);
    int width = input.readBoundedInt("column width", Long.BYTES);
    if (width == 0) {
      Arrays.fill(values, 0, count, 0);
    }
    for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
      mergePlane(readPlane(count), values, count, shift);
    }
    for (int remaining = input.readCount("exception count"); remaining > 0; remaining--) {
      int index = input.readBoundedInt("exception index", count - 1);
      values[index] = input.readUnsigned();
    }
    return values;
  }

  public void skipColumn() {
    for (int width = input.readBoundedInt("column width", Long.BYTES); width > 0; width--) {
      input.skipBytes(input.readCount("stored plane length"));
    }
    for (int remaining = input.readCount("exception count"); remaining > 0; remaining--) {
      input.readUnsigned();
      input.readUnsigned();
    }
  }

  /** Returns a reader of what {@link ColumnWriter#writeBlob} wrote. */
  public ByteReader readBlob() {
    int length = readCount("blob length");
    return new ByteReader(Arrays.copyOf(readPlane(length), length), 0, length);
  }

  /**
   * Replaces the bits from {@code shift} on by {@code plane}. The JIT compiler vectorizes this loop
   * only with a signed load and a variable mask.
   */
  private static void mergePlane(byte[] plane, long[] values, int count, int shift) {
    long planeMask = 0xFFL << shift;
    long lowerMask = (1L << shift) - 1;
    for (int index = 0; index < count; index++) {
      values[index] = (values[index] & lowerMask) | (((long) plane[index] << shift) & planeMask);
    }
  }

  private byte[] readPlane(int length) {
    int storedLength = input.readCount("stored plane length");
    int offset = input.getPosition();
    input.skipBytes(storedLength);
    plane = ByteArrays.grow(plane, length, 0);
    if (storedLength == length) {
      System.arraycopy(input.getBytes(), offset, plane, 0, length);
      return plane;
    }
    try {
      long actualLength =
          Zstd.decompressByteArray(plane, 0, length, input.getBytes(), offset, storedLength);
      if (actualLength != length) {
        throw new HistoryFormatException(
            "plane has " + actualLength + " bytes, expected " + length);
      }
      return plane;
    } catch (ZstdException exception) {
      throw new HistoryFormatException("invalid zstd frame at offset " + offset, exception);
    }
  }
}
