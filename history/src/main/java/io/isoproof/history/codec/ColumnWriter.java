package io.isoproof.history.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Writes columns of unsigned integers as byte planes, each compressed with zstd on its own. Values
 * that are wider than nearly all others go to an exception list, so that they add no plane. One
 * thread owns an instance.
 */
public final class ColumnWriter {
  private static final ContextPool<ZstdCompressCtx> CONTEXTS =
      new ContextPool<>(ZstdCompressCtx::new);

  /** The compression level that stores planes uncompressed. */
  public static final int NO_COMPRESSION = 0;

  /** At most one in this many values becomes an exception. */
  private static final int EXCEPTION_RATIO = 128;

  /** A plane is stored uncompressed unless zstd removes one in this many bytes. */
  private static final int MIN_GAIN_RATIO = 16;

  private final ByteWriter output = new ByteWriter();
  private final int compressionLevel;
  private byte[] plane = ByteArrays.EMPTY_ARRAY;
  private byte[] compressed = ByteArrays.EMPTY_ARRAY;
  private int maxCount;

  public ColumnWriter(int compressionLevel) {
    this.compressionLevel = compressionLevel;
  }

  /** Discards everything written. */
  public void clear() {
    output.clear();
    maxCount = 0;
  }

  /** Returns the highest count or blob length written, which a reader's limit must allow. */
  public int getMaxCount() {
    return maxCount;
  }

  /** Writes a count, for {@link ColumnReader#readCount}. Columns do not store their own. */
  public void writeCount(int count) {
    output.writeUnsigned(count);
    maxCount = Math.max(maxCount, count);
  }

  public void writeColumn(LongArrayList values) {
    writeColumn(values.elements(), values.size());
  }

  public void writeColumn(long[] values, int count) {
    int width = getWidth(combineBits(values, count));
    int exceptionCount = 0;
    while (width > 0) {
      int widerCount = countWiderValues(values, count, width - 1);
      if (widerCount > count / EXCEPTION_RATIO) {
        break;
      }
      exceptionCount = widerCount;
      width--;
    }
    output.writeByte(width);
    plane = ByteArrays.grow(plane, count, 0);
    for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
      extractPlane(values, count, shift, plane);
      writePlane(plane, count);
    }
    writeExceptions(values, width, exceptionCount);
  }

  /** Writes the contents of {@code bytes} with their length. */
  public void writeBlob(ByteWriter bytes) {
    writeCount(bytes.getSize());
    writePlane(bytes.toByteArray(), bytes.getSize());
  }

  /** Returns everything written, followed by its checksum. */
  public byte[] toChecksummedArray() {
    return output.toChecksummedArray();
  }

  private void writeExceptions(long[] values, int width, int exceptionCount) {
    output.writeUnsigned(exceptionCount);
    for (int index = 0, remaining = exceptionCount; remaining > 0; index++) {
      if (getWidth(values[index]) > width) {
        output.writeUnsigned(index);
        output.writeUnsigned(values[index]);
        remaining--;
      }
    }
  }

  private void writePlane(byte[] bytes, int length) {
    int compressedLength = compressionLevel == NO_COMPRESSION ? length : compress(bytes, length);
    boolean isSmaller = compressedLength < length - length / MIN_GAIN_RATIO;
    int storedLength = isSmaller ? compressedLength : length;
    output.writeUnsigned(storedLength);
    output.writeBytes(isSmaller ? compressed : bytes, 0, storedLength);
  }

  /** Fills {@link #compressed}, and returns the number of bytes in it. */
  private int compress(byte[] bytes, int length) {
    compressed = ByteArrays.grow(compressed, Math.toIntExact(Zstd.compressBound(length)), 0);
    return CONTEXTS.applyToContext(
        context ->
            context
                .setLevel(compressionLevel)
                .compressByteArray(compressed, 0, compressed.length, bytes, 0, length));
  }

  private static long combineBits(long[] values, int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= values[index];
    }
    return bits;
  }

  /** Counts the values wider than {@code width} bytes, up to one above the exception limit. */
  private static int countWiderValues(long[] values, int count, int width) {
    int shift = width * Byte.SIZE;
    int widerCount = 0;
    for (int index = 0; index < count && widerCount <= count / EXCEPTION_RATIO; index++) {
      widerCount += values[index] >>> shift == 0 ? 0 : 1;
    }
    return widerCount;
  }

  private static void extractPlane(long[] values, int count, int shift, byte[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = (byte) (values[index] >>> shift);
    }
  }

  private static int getWidth(long value) {
    return Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
  }
}
