package io.isoproof.history.jepsen;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.isoproof.history.HistoryFormatException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.HexFormat;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Removes compression and a byte-order mark, both recognized by their magic numbers. */
final class InputDecoder {
  private static final int MAGIC_BYTES = 4;
  private static final int GZIP_BUFFER_BYTES = 256 << 10;

  private InputDecoder() {}

  /** Returns the UTF-8 text of {@code source}. Closing the result closes {@code source}. */
  static InputStream openText(InputStream source) throws IOException {
    PushbackInputStream text = new PushbackInputStream(decompress(source), MAGIC_BYTES);
    String magic = peekMagic(text);
    if (magic.startsWith("efbbbf")) {
      text.skipNBytes(3);
    } else if (magic.startsWith("fffe") || magic.startsWith("feff")) {
      text.close();
      throw new HistoryFormatException("line 1: the input is UTF-16; convert it to UTF-8");
    }
    return text;
  }

  private static InputStream decompress(InputStream source) throws IOException {
    PushbackInputStream input = new PushbackInputStream(source, MAGIC_BYTES);
    String magic = peekMagic(input);
    if (magic.startsWith("1f8b")) {
      // The JDK's GZIPInputStream takes a member with a damaged header for the end of the input.
      return new DecompressedStream(
          "gzip",
          () ->
              GzipCompressorInputStream.builder()
                  .setInputStream(new BufferedInputStream(input, GZIP_BUFFER_BYTES))
                  .setDecompressConcatenated(true)
                  .get());
    }
    boolean isSkippableFrame = magic.startsWith("5") && magic.endsWith("2a4d18");
    if (!magic.equals("28b52ffd") && !isSkippableFrame) {
      return input;
    }
    return new DecompressedStream("zstd", () -> new ZstdInputStreamNoFinalizer(input));
  }

  private static String peekMagic(PushbackInputStream input) throws IOException {
    byte[] magic = input.readNBytes(MAGIC_BYTES);
    input.unread(magic);
    return HexFormat.of().formatHex(magic);
  }
}
