package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A micro-operation, in the one form that journals, exports and proofs are compared in.
 *
 * @param values the appended value, or the list that was read, or null for a read without a result
 * @param query the pattern of the query that answered a read, or null
 */
record Operation(boolean append, long key, List<Long> values, String query) {
  static Operation createAppend(long key, long value) {
    return new Operation(true, key, List.of(value), null);
  }

  static Operation createRead(long key, long... values) {
    return new Operation(
        false, key, values == null ? null : LongStream.of(values).boxed().toList(), null);
  }

  /** Parses the three fields of a micro-operation in an export or a proof. */
  static Operation parseOperation(JsonNode kind, JsonNode key, JsonNode value) {
    if (kind.asText().equals("append")) {
      return createAppend(key.asLong(), value.asLong());
    }
    return new Operation(
        false,
        key.asLong(),
        value.isNull() ? null : value.valueStream().map(JsonNode::asLong).toList(),
        null);
  }

  Operation withQuery(String pattern) {
    return new Operation(append, key, values, pattern);
  }

  boolean isMissingRow() {
    return query != null && values.isEmpty();
  }

  /** Returns the index of the key's cluster within its cell. */
  int getClusterIndex() {
    return (int) (key >>> 40);
  }

  /** Returns {@code operations} as they were invoked. */
  static List<Operation> removeResults(List<Operation> operations) {
    return operations.stream()
        .map(
            operation ->
                operation.append ? operation : new Operation(false, operation.key, null, null))
        .toList();
  }
}
