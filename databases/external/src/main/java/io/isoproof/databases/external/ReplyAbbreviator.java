package io.isoproof.databases.external;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.support.LineSplitter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.util.function.Consumer;

/**
 * Shortens one overlong JSON line as it arrives, so that a huge corrupt value remains evidence
 * against the database. Owned by one thread.
 */
final class ReplyAbbreviator extends OutputStream {
  static final int MAX_ELEMENT_COUNT = MicroOperation.Read.MAX_ELEMENT_COUNT;
  private static final int MAX_STRING_LENGTH = 1_000;
  private static final JsonFactory FACTORY = new JsonFactory();

  private final StringWriter text = new StringWriter();
  private final JsonParser parser = FACTORY.createNonBlockingByteArrayParser();
  private final JsonGenerator generator = FACTORY.createGenerator(text);
  private final Consumer<String> lineConsumer;

  ReplyAbbreviator(Consumer<String> lineConsumer) throws IOException {
    this.lineConsumer = lineConsumer;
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
    for (JsonStreamContext context = parser.getParsingContext();
        context != null;
        context = context.getParent()) {
      if (context.inArray() && context.getCurrentIndex() >= MAX_ELEMENT_COUNT) {
        return;
      }
    }
    if (parser.hasToken(JsonToken.VALUE_STRING) && parser.getTextLength() > MAX_STRING_LENGTH) {
      generator.writeString(parser.getText().substring(0, MAX_STRING_LENGTH) + "...");
    } else {
      generator.copyCurrentEventExact(parser);
    }
  }

  @Override
  public void close() throws IOException {
    generator.flush(); // Closing it would complete an unfinished document.
    lineConsumer.accept(text.toString());
  }
}
