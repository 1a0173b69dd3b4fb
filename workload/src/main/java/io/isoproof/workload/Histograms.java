package io.isoproof.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Converts histograms to and from the text in a {@link WorkerStatus}. */
public final class Histograms {
  /** The precision of every latency histogram, in decimal digits. */
  public static final int SIGNIFICANT_DIGITS = 2;

  private Histograms() {}

  public static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  public static Histogram decodeHistogram(String text) {
    try {
      return Histogram.fromString(text);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("text is not an encoded histogram", e);
    }
  }
}
