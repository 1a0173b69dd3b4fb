package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A transaction as a proof quotes it. */
record QuotedTransaction(
    long rank, long process, boolean ok, List<Operation> operations, JsonNode timing) {

  static QuotedTransaction parseTransaction(JsonNode transaction) {
    return new QuotedTransaction(
        transaction.get("rank").asLong(),
        transaction.get("process").asLong(),
        transaction.get("outcome").asText().equals("ok"),
        parseOperations(transaction),
        transaction.get("timing"));
  }

  static List<Operation> parseOperations(JsonNode transaction) {
    return transaction
        .get("operations")
        .valueStream()
        .map(
            fields ->
                Operation.parseOperation(
                        fields.get("kind"),
                        fields.get("key"),
                        fields.get(fields.has("element") ? "element" : "elements"))
                    .withQuery(fields.path("query").textValue()))
        .toList();
  }

  /** Returns the reads that the proof format's rules may use. */
  List<Operation> listReads() {
    return operations.stream()
        .filter(operation -> ok && !operation.append() && operation.values() != null)
        .toList();
  }

  List<Long> listAppendedElements(long key) {
    return operations.stream()
        .filter(operation -> operation.append() && operation.key() == key)
        .map(operation -> operation.values().getFirst())
        .toList();
  }

  /**
   * Returns whether a chain of {@code samples} starts after this transaction and ends before {@code
   * later}. Its inner links do not depend on the transactions, and are not checked.
   */
  boolean hasEndedBefore(QuotedTransaction later, JsonNode samples) {
    JsonNode request = samples.get(0);
    JsonNode reply = samples.get(samples.size() - 1);
    return ok
        && request.get("stream").equals(timing.get("stream"))
        && timing.get("endStamp").asLong() < request.get("sendStamp").asLong()
        && reply.get("stream").equals(later.timing.get("stream"))
        && reply.get("receiveStamp").asLong() < later.timing.get("startStamp").asLong();
  }
}
