package io.isoproof.api.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes each line of UTF-8 text to a consumer, without its line feed. An overlong line is
 * discarded, with an exception after which writing can continue, unless another stream takes it.
 * Owned by one thread at a time.
 */
public final class LineSplitter extends OutputStream {
  public static final int MAX_LINE_BYTES = 16 << 20;

  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private final Consumer<String> consumer;
  private final OverflowHandler overflowHandler;

  /** Takes the rest of an overlong line, if that is still to come. */
  private @Nullable OutputStream overflow;

  /** Receives the lines that exceed {@link #MAX_LINE_BYTES}. */
  public interface OverflowHandler {
    /** Returns a stream for one whole line, which is closed at the line's end. */
    OutputStream openLine() throws IOException;
  }

  public LineSplitter(Consumer<String> consumer) {
    this(
        consumer,
        () -> {
          throw new IOException("a line is longer than " + MAX_LINE_BYTES + " bytes");
        });
  }

  public LineSplitter(Consumer<String> consumer, OverflowHandler overflowHandler) {
    this.consumer = consumer;
    this.overflowHandler = overflowHandler;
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
        getTarget().write(bytes, start, index - start);
        if (overflow == null) {
          emitLine();
        } else {
          overflow.close();
          overflow = null;
        }
        start = index + 1;
      }
    }
    getTarget().write(bytes, start, offset + length - start);
    if (line.size() > MAX_LINE_BYTES) {
      try {
        overflow = OutputStream.nullOutputStream(); // Remains if the handler refuses the line.
        overflow = overflowHandler.openLine();
        line.writeTo(overflow);
      } finally {
        line.reset();
      }
    }
  }

  private OutputStream getTarget() {
    return overflow == null ? line : overflow;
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
