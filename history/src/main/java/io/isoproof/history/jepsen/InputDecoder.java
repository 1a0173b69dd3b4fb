package io.isoproof.history.jepsen;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.compression.ParallelGzipInputStream;
import io.isoproof.history.compression.ReadAheadInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.HexFormat;
import java.util.zip.GZIPInputStream;

/** Removes compression and a byte-order mark, both recognized by their magic numbers. */
final class InputDecoder {
  private static final int MAGIC_BYTES = 4;
  private static final int GZIP_BUFFER_BYTES = 256 << 10;

  /**
   * With fewer threads, parsing is the bottleneck, and extra work to decompress only costs time.
   */
  private static final int MIN_PARALLEL_THREAD_COUNT = 8;

  private InputDecoder() {}

  /** Returns the UTF-8 text of {@code source}. Closing the result closes {@code source}. */
  static InputStream openText(InputStream source, int threadCount) throws IOException {
    PushbackInputStream text =
        new PushbackInputStream(decompress(source, threadCount), MAGIC_BYTES);
    String magic = peekMagic(text);
    if (magic.startsWith("efbbbf")) {
      text.skipNBytes(3);
    } else if (magic.startsWith("fffe") || magic.startsWith("feff")) {
      text.close();
      throw new HistoryFormatException("line 1: the input is UTF-16; convert it to UTF-8");
    }
    return text;
  }

  private static InputStream decompress(InputStream source, int threadCount) throws IOException {
    PushbackInputStream input = new PushbackInputStream(source, MAGIC_BYTES);
    String magic = peekMagic(input);
    if (magic.startsWith("1f8b")) {
      return threadCount < MIN_PARALLEL_THREAD_COUNT
          ? new GZIPInputStream(input, GZIP_BUFFER_BYTES)
          : new ParallelGzipInputStream(input, threadCount);
    }
    boolean isSkippableFrame = magic.startsWith("5") && magic.endsWith("2a4d18");
    if (!magic.equals("28b52ffd") && !isSkippableFrame) {
      return input;
    }
    InputStream text = new ZstdInputStreamNoFinalizer(input);
    return threadCount < MIN_PARALLEL_THREAD_COUNT ? text : new ReadAheadInputStream(text);
  }

  private static String peekMagic(PushbackInputStream input) throws IOException {
    byte[] magic = input.readNBytes(MAGIC_BYTES);
    input.unread(magic);
    return HexFormat.of().formatHex(magic);
  }
}
