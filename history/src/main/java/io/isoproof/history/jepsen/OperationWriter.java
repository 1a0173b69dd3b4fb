package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.QueryKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes operation maps to a buffer, one on each line. One thread owns an instance. */
final class OperationWriter {
  private final HistorySource history;
  private final boolean isEdn;
  private final boolean isArray;
  private final StringBuilder text = new StringBuilder();
  private final Map<String, String> namesByJsonLiteral;

  /** All writers of one export share {@code namesByJsonLiteral}. */
  OperationWriter(
      HistorySource history, JepsenFormat format, Map<String, String> namesByJsonLiteral) {
    this.history = history;
    this.namesByJsonLiteral = namesByJsonLiteral;
    isEdn = format == JepsenFormat.EDN;
    isArray = format == JepsenFormat.JSON;
  }

  void beginHistory() {
    text.append(isArray ? "[" : "");
  }

  void beginOperation(long index, String type, String function) {
    text.append(isArray && index > 0 ? ",\n" : "");
    text.append(isEdn ? "{:index " : "{\"index\":").append(index);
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

  /** Writes the indexes of the reads of {@code kind}, if there are any. */
  void writeQueryIndexes(String field, List<MicroOperation> microOperations, QueryKind kind) {
    int readCount = 0;
    for (int index = 0; index < microOperations.size(); index++) {
      if (microOperations.get(index) instanceof MicroOperation.Read read
          && read.queryKind() == kind) {
        if (readCount == 0) {
          appendFieldName(field);
          text.append('[');
        }
        appendSeparator(readCount++);
        text.append(index);
      }
    }
    text.append(readCount > 0 ? "]" : "");
  }

  void endOperation() {
    text.append(isArray ? "}" : "}\n");
  }

  void endHistory() {
    text.append(isArray ? "]\n" : "");
  }

  /** Returns the buffer as UTF-8, and clears it. */
  byte[] takeText() {
    byte[] bytes = text.toString().getBytes(UTF_8);
    text.setLength(0);
    return bytes;
  }

  private void appendMicroOperation(MicroOperation operation, boolean withResult) {
    text.append('[');
    appendKeyword(operation instanceof MicroOperation.Append ? "append" : "r");
    appendSeparator(1);
    appendValue(operation.key(), true);
    appendSeparator(2);
    switch (operation) {
      case MicroOperation.Append append -> appendValue(append.value(), false);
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
    LongList values = elements instanceof LongList list ? list : new LongArrayList(elements);
    for (int index = 0; index < values.size(); index++) {
      appendSeparator(index);
      appendValue(values.getLong(index), false);
    }
    text.append(']');
  }

  /** Appends a key or element. A name code displays as EDN; JSON gets an integer or a string. */
  private void appendValue(long value, boolean isKey) {
    if (!NameTable.isNameCode(value)) {
      text.append(value);
      return;
    }
    String name = isKey ? history.formatKey(value) : history.formatElement(value);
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
    if (isEdn) {
      text.append(':').append(keyword);
    } else {
      text.append('"').append(keyword).append('"');
    }
  }

  private void appendSeparator(int elementIndex) {
    if (elementIndex > 0) {
      text.append(isEdn ? ' ' : ',');
    }
  }
}
