package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes operation maps, one on each line, and numbers them. One thread owns an instance. */
final class OperationWriter {
  private static final int FLUSH_THRESHOLD = 64 << 10;

  private final HistorySource history;
  private final OutputStream output;
  private final boolean isEdn;
  private final boolean isArray;
  private final StringBuilder text = new StringBuilder();
  private final Map<String, String> namesByJsonLiteral = new HashMap<>();
  private long operationCount;

  OperationWriter(HistorySource history, JepsenFormat format, OutputStream output) {
    this.history = history;
    this.output = output;
    isEdn = format == JepsenFormat.EDN;
    isArray = format == JepsenFormat.JSON;
    text.append(isArray ? "[" : "");
  }

  void beginOperation(String type, String function) {
    text.append(isArray && operationCount > 0 ? ",\n" : "");
    text.append(isEdn ? "{:index " : "{\"index\":").append(operationCount++);
    writeKeyword("type", type);
    writeKeyword("f", function);
  }

  void writeKeyword(String field, String keyword) {
    appendFieldName(field);
    appendKeyword(keyword);
  }

  void writeInteger(String field, long value) {
    appendFieldName(field);
    text.append(value);
  }

  /** Writes a field unless {@code value} is null. */
  void writeString(String field, @Nullable String value) {
    if (value != null) {
      appendFieldName(field);
      text.append(StringLiterals.quoteText(value));
    }
  }

  void writeValue(List<MicroOperation> microOperations, boolean withResults) {
    appendFieldName("value");
    text.append('[');
    for (int index = 0; index < microOperations.size(); index++) {
      appendSeparator(index);
      appendMicroOperation(microOperations.get(index), withResults);
    }
    text.append(']');
  }

  void endOperation() throws IOException {
    text.append(isArray ? "}" : "}\n");
    if (text.length() >= FLUSH_THRESHOLD) {
      writeText();
    }
  }

  void endHistory() throws IOException {
    text.append(isArray ? "]\n" : "");
    writeText();
    output.flush();
  }

  private void appendMicroOperation(MicroOperation operation, boolean withResult) {
    text.append('[');
    appendKeyword(operation instanceof MicroOperation.Append ? "append" : "r");
    appendSeparator(1);
    appendName(history.formatKey(operation.key()));
    appendSeparator(2);
    switch (operation) {
      case MicroOperation.Append append -> appendName(history.formatElement(append.value()));
      case MicroOperation.Read read -> appendElements(withResult ? read.values() : null);
    }
    text.append(']');
  }

  private void appendElements(@Nullable List<Long> elements) {
    if (elements == null) {
      text.append(isEdn ? "nil" : "null");
      return;
    }
    text.append('[');
    for (int index = 0; index < elements.size(); index++) {
      appendSeparator(index);
      appendName(history.formatElement(elements.get(index)));
    }
    text.append(']');
  }

  /** Appends a key or element. Its display name is EDN; JSON gets an integer or a string. */
  private void appendName(String name) {
    text.append(isEdn || isInteger(name) ? name : convertToJson(name));
  }

  private static boolean isInteger(String name) {
    int start = name.length() > 1 && name.charAt(0) == '-' ? 1 : 0;
    for (int index = start; index < name.length(); index++) {
      if (name.charAt(index) < '0' || name.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  private String convertToJson(String name) {
    String literal =
        name.startsWith("\"")
            ? name
            : StringLiterals.quoteText(name.startsWith(":") ? name.substring(1) : name);
    String previousName = namesByJsonLiteral.putIfAbsent(literal, name);
    if (previousName != null && !previousName.equals(name)) {
      throw new HistoryFormatException(
          previousName + " and " + name + " are the same value in JSON; export EDN instead");
    }
    return literal;
  }

  private void appendFieldName(String field) {
    text.append(isEdn ? ", " : ",");
    appendKeyword(field);
    text.append(isEdn ? ' ' : ':');
  }

  private void appendKeyword(String keyword) {
    text.append(isEdn ? ':' : '"').append(keyword).append(isEdn ? "" : "\"");
  }

  private void appendSeparator(int elementIndex) {
    if (elementIndex > 0) {
      text.append(isEdn ? ' ' : ',');
    }
  }

  private void writeText() throws IOException {
    output.write(text.toString().getBytes(UTF_8));
    text.setLength(0);
  }
}
