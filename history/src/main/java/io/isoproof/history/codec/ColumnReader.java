package io.isoproof.history.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Reads what a {@link ColumnWriter} wrote. Every method throws {@link HistoryFormatException} on
 * malformed input. One thread owns an instance.
 */
public final class ColumnReader {
  /** Planes are merged in tiles that fit the first-level cache. */
  private static final int TILE_SIZE = 1024;

  private static final ContextPool<ZstdDecompressCtx> CONTEXTS =
      new ContextPool<>(ZstdDecompressCtx::new);

  private final ByteReader input;
  private final int maxCount;
  private Buffers buffers = new Buffers();

  private static final class Buffers {
    final byte[][] planes = new byte[Long.BYTES][0];
    long[] tile = LongArrays.EMPTY_ARRAY;
  }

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
    buffers = previous.buffers;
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
    int width = readPlanes(count);
    for (int from = 0; from < count; from += TILE_SIZE) {
      int length = Math.min(TILE_SIZE, count - from);
      fillTile(width, from, length);
      System.arraycopy(buffers.tile, 0, values, from, length);
    }
    for (int remaining = input.readCount("exception count"); remaining > 0; remaining--) {
      int index = input.readBoundedInt("exception index", count - 1);
      values[index] = input.readUnsigned();
    }
    return values;
  }

  /** As {@link #readColumn(int, long[])}, but refuses a value above {@code maximum}. */
  public int[] readIntColumn(int count, int[] buffer, String name, int maximum) {
    int[] values = IntArrays.grow(buffer, count, 0);
    int width = readPlanes(count);
    for (int from = 0; from < count; from += TILE_SIZE) {
      int length = Math.min(TILE_SIZE, count - from);
      fillTile(width, from, length);
      narrowTile(values, from, length, name, maximum);
    }
    for (int remaining = input.readCount("exception count"); remaining > 0; remaining--) {
      int index = input.readBoundedInt("exception index", count - 1);
      values[index] = input.readBoundedInt(name, maximum);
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
    return new ByteReader(Arrays.copyOf(readPlane(0, length), length), 0, length);
  }

  /** Decompresses a column's planes, and returns their number. */
  private int readPlanes(int count) {
    int width = input.readBoundedInt("column width", Long.BYTES);
    for (int planeIndex = 0; planeIndex < width; planeIndex++) {
      readPlane(planeIndex, count);
    }
    buffers.tile = LongArrays.grow(buffers.tile, Math.min(count, TILE_SIZE), 0);
    return width;
  }

  private void fillTile(int width, int from, int length) {
    if (width == 0) {
      Arrays.fill(buffers.tile, 0, length, 0);
    }
    for (int planeIndex = 0; planeIndex < width; planeIndex++) {
      mergePlane(buffers.planes[planeIndex], from, buffers.tile, length, planeIndex * Byte.SIZE);
    }
  }

  private void narrowTile(int[] values, int from, int length, String name, int maximum) {
    long[] tile = buffers.tile;
    for (int index = 0; index < length; index++) {
      values[from + index] = (int) ByteReader.checkBound(name, tile[index], maximum);
    }
  }

  /**
   * Replaces the bits from {@code shift} on by {@code plane}. The JIT compiler vectorizes this loop
   * only with a signed load and a variable mask.
   */
  private static void mergePlane(byte[] plane, int from, long[] values, int count, int shift) {
    long planeMask = 0xFFL << shift;
    long lowerMask = (1L << shift) - 1;
    for (int index = 0; index < count; index++) {
      values[index] =
          (values[index] & lowerMask) | (((long) plane[from + index] << shift) & planeMask);
    }
  }

  private byte[] readPlane(int planeIndex, int length) {
    int storedLength = input.readCount("stored plane length");
    int offset = input.getPosition();
    input.skipBytes(storedLength);
    byte[] plane = ByteArrays.grow(buffers.planes[planeIndex], length, 0);
    buffers.planes[planeIndex] = plane;
    if (storedLength == length) {
      System.arraycopy(input.getBytes(), offset, plane, 0, length);
      return plane;
    }
    try {
      long actualLength =
          CONTEXTS.applyToContext(
              context ->
                  context.decompressByteArray(
                      plane, 0, length, input.getBytes(), offset, storedLength));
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
