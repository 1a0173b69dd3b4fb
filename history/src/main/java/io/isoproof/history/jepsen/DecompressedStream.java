package io.isoproof.history.jepsen;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOSupplier;

/** Names the format and the cause in a decompressor's errors, some of which have no message. */
final class DecompressedStream extends FilterInputStream {
  private final String formatName;

  /** {@code decompressorFactory} may read the header of the input. */
  DecompressedStream(String formatName, IOSupplier<InputStream> decompressorFactory)
      throws IOException {
    super(callDecompressor(formatName, decompressorFactory));
    this.formatName = formatName;
  }

  @Override
  public int read() throws IOException {
    return callDecompressor(formatName, in::read);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return callDecompressor(formatName, () -> in.read(target, offset, length));
  }

  private static <T> T callDecompressor(String formatName, IOSupplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (IOException e) {
      String cause = e instanceof EOFException ? "it is truncated" : e.getMessage();
      throw new IOException(
          "cannot decompress the %s input: %s".formatted(formatName, cause == null ? e : cause), e);
    }
  }
}
