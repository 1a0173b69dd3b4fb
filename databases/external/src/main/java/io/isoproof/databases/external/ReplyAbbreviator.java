package io.isoproof.databases.external;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.support.LineSplitter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.util.function.Consumer;

/**
 * Shortens one JSON line that is overlong or exceeds a default limit of the parser, as it arrives,
 * so that a huge corrupt value remains evidence against the database. Owned by one thread.
 */
final class ReplyAbbreviator extends OutputStream {
  static final int MAX_ELEMENT_COUNT = MicroOperation.Read.MAX_ELEMENT_COUNT;
  private static final int MAX_STRING_LENGTH = 1_000;
  private static final int MAX_DEPTH = 100;

  /** Bounds the parser's memory. No number is converted, so its length costs no more time. */
  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNumberLength(StreamReadConstraints.DEFAULT_MAX_STRING_LEN)
          .maxNameLength(StreamReadConstraints.DEFAULT_MAX_STRING_LEN)
          .maxNestingDepth(100_000)
          .build();

  /** Not shared, because it retains every field name. */
  private final JsonFactory factory =
      JsonFactory.builder().streamReadConstraints(CONSTRAINTS).build();

  private final StringWriter text = new StringWriter();
  private final JsonParser parser = factory.createNonBlockingByteArrayParser();
  private final JsonGenerator generator = factory.createGenerator(text);
  private final Consumer<String> lineConsumer;

  ReplyAbbreviator(Consumer<String> lineConsumer) throws IOException {
    this.lineConsumer = lineConsumer;
  }

  static String abbreviateLine(byte[] line) throws IOException {
    StringBuilder result = new StringBuilder();
    try (ReplyAbbreviator abbreviator = new ReplyAbbreviator(result::append)) {
      abbreviator.write(line);
    }
    return result.toString();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    ((ByteArrayFeeder) parser.getNonBlockingInputFeeder())
        .feedInput(bytes, offset, offset + length);
    try {
      while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
        copyToken();
      }
    } catch (JsonProcessingException e) {
      throw new IOException(formatLimitError(), e);
    }
    if (text.getBuffer().length() > LineSplitter.MAX_LINE_BYTES) {
      throw new IOException(formatLimitError());
    }
  }

  private static String formatLimitError() {
    return "a line is longer than " + LineSplitter.MAX_LINE_BYTES + " bytes";
  }

  private void copyToken() throws IOException {
    JsonToken token = parser.currentToken();
    if (parser.getParsingContext().getNestingDepth()
        > MAX_DEPTH + (token.isStructStart() ? 1 : 0)) {
      return;
    }
    for (JsonStreamContext context = parser.getParsingContext();
        context != null;
        context = context.getParent()) {
      if (context.inArray() && context.getCurrentIndex() >= MAX_ELEMENT_COUNT) {
        return;
      }
    }
    if (parser.getTextLength() > MAX_STRING_LENGTH) {
      String prefix = parser.getText().substring(0, MAX_STRING_LENGTH) + "...";
      if (token == JsonToken.FIELD_NAME) {
        generator.writeFieldName(prefix);
      } else {
        generator.writeString(prefix);
      }
    } else if (token.isNumeric()) {
      generator.writeNumber(parser.getText());
    } else {
      generator.copyCurrentEvent(parser);
    }
  }

  @Override
  public void close() throws IOException {
    generator.flush(); // Closing it would complete an unfinished document.
    lineConsumer.accept(text.toString());
  }
}
