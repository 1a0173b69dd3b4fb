package io.isoproof.history.codec;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Writes columns of unsigned integers as byte planes, each compressed with zstd on its own. Values
 * that are wider than nearly all others go to an exception list, so that they add no plane. One
 * thread owns an instance.
 */
public final class ColumnWriter {
  /** The compression level that stores planes uncompressed. */
  public static final int NO_COMPRESSION = 0;

  /** At most one in this many values becomes an exception. */
  private static final int EXCEPTION_RATIO = 128;

  /** A plane is stored uncompressed unless zstd removes one in this many bytes. */
  private static final int MIN_GAIN_RATIO = 16;

  private final ByteWriter output = new ByteWriter();
  private final int compressionLevel;

  public ColumnWriter(int compressionLevel) {
    this.compressionLevel = compressionLevel;
  }

  /** Writes a count, for {@link ColumnReader#readCount}. Columns do not store their own. */
  public void writeCount(int count) {
    output.writeUnsigned(count);
  }

  public void writeColumn(LongArrayList values) {
    writeColumn(values.elements(), values.size());
  }

  public void writeColumn(long[] values, int count) {
    int[] countsByWidth = new int[Long.BYTES + 1];
    for (int index = 0; index < count; index++) {
      countsByWidth[getWidth(values[index])]++;
    }
    int width = Long.BYTES;
    int exceptionCount = 0;
    while (width > 0 && exceptionCount + countsByWidth[width] <= count / EXCEPTION_RATIO) {
      exceptionCount += countsByWidth[width--];
    }
    output.writeByte(width);
    byte[] plane = new byte[count];
    for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
      for (int index = 0; index < count; index++) {
        plane[index] = (byte) (values[index] >>> shift);
      }
      writePlane(plane);
    }
    writeExceptions(values, width, exceptionCount);
  }

  /** Writes the contents of {@code bytes} with their length. */
  public void writeBlob(ByteWriter bytes) {
    writeCount(bytes.getSize());
    writePlane(bytes.toByteArray());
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

  private void writePlane(byte[] plane) {
    byte[] compressed =
        compressionLevel == NO_COMPRESSION ? plane : Zstd.compress(plane, compressionLevel);
    boolean isSmaller = compressed.length < plane.length - plane.length / MIN_GAIN_RATIO;
    byte[] stored = isSmaller ? compressed : plane;
    output.writeUnsigned(stored.length);
    output.writeBytes(stored);
  }

  private static int getWidth(long value) {
    return Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
  }
}
