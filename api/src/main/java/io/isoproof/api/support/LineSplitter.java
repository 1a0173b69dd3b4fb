package io.isoproof.api.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;

/**
 * Passes each line of UTF-8 text to a consumer, without its line feed. An overlong line is
 * discarded, with an exception after which writing can continue. Owned by one thread at a time.
 */
public final class LineSplitter extends OutputStream {
  private static final int MAX_LINE_BYTES = 16 << 20;

  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  private final Consumer<String> consumer;

  /** Whether the rest of an overlong line is still to come. */
  private boolean discardsLine;

  public LineSplitter(Consumer<String> consumer) {

    this.consumer = consumer;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int start = offset;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == '\n') {
        if (!discardsLine) {
          line.write(bytes, start, index - start);
          emitLine();
        }
        discardsLine = false;
        start = index + 1;
      }
    }
    if (!discardsLine) {
      line.write(bytes, start, offset + length - start);
    }
    if (line.size() > MAX_LINE_BYTES) {
      line.reset();
      discardsLine = true;
      throw new IOException("a line is longer than " + MAX_LINE_BYTES + " bytes");
    }
  }

  private void emitLine() {
    String text = line.toString(UTF_8);
    line.reset();
    consumer.accept(text);
  }

  @Override
  public void close() {
    if (line.size() > 0) {
      emitLine();
    }
  }
}
