package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a proof against the clients' journals (P5), with no code of the checker or the verifier.
 * Each check returns its violations. Immutable.
 */
final class ProofAudit {
  private final JsonNode proof;
  private final List<JsonNode> edges;
  private final Map<Long, ClientCall> callsByRank = new HashMap<>();

  ProofAudit(JsonNode proof, Map<String, ClientCall> callsById) {
    this.proof = proof;
    edges = proof.at("/claim/edges").valueStream().toList();
    for (JsonNode transaction : proof.get("transactions")) {
      findCall(transaction, callsById)
          .ifPresent(call -> callsByRank.put(transaction.get("rank").asLong(), call));
    }
  }

  /** Each quoted transaction is a call that a client made, with the same results. */
  List<String> findMisquotedTransactions() {
    return proof
        .get("transactions")
        .valueStream()
        .filter(transaction -> !callsByRank.containsKey(transaction.get("rank").asLong()))
        .map(transaction -> "no client ran " + transaction)
        .toList();
  }

  /** The edges form a cycle, and each is true of the calls, real time by the machine's clock. */
  List<String> findFalseEdges() {
    return IntStream.range(0, edges.size())
        .filter(
            index ->
                !isEdgeTrue(getEdge(index))
                    || !getEdge(index).get("to").equals(getEdge(index + 1).get("from")))
        .mapToObj(index -> "false or disconnected edge " + getEdge(index))
        .toList();
  }

  private boolean isEdgeTrue(JsonNode edge) {
    ClientCall from = getCall(edge, "from");
    ClientCall to = getCall(edge, "to");
    return switch (edge.get("kind").asText()) {
      case "ww" -> haveBothAppended(edge, from, to) && isOrderWitnessed(edge);
      case "snapshot-ww", "snapshot-wwp" ->
          haveBothAppended(edge, from, to) && hasDependency("rw", from, to);
      case String kind -> hasDependency(kind, from, to);
    };
  }

  private static boolean hasDependency(String kind, ClientCall from, ClientCall to) {
    boolean endedBefore = from.hasCommitted() && from.endNanos() < to.startNanos();
    return switch (kind) {
      case "realtime" -> endedBefore;
      case "process" -> endedBefore && from.formatWorkerId().equals(to.formatWorkerId());
      case "wr" -> streamVisibility(from, to).anyMatch(visible -> visible);
      case "rw", "rwp" -> streamVisibility(to, from).anyMatch(visible -> !visible);
      default -> false;
    };
  }

  /**
   * Returns, for each append of {@code writer} and each read of its key, whether the read has it.
   */
  private static Stream<Boolean> streamVisibility(ClientCall writer, ClientCall reader) {
    return writer.operations().stream()
        .filter(Operation::append)
        .flatMap(
            append ->
                streamReads(reader, append.key())
                    .map(values -> values.containsAll(append.values())));
  }

  private static Stream<List<Long>> streamReads(ClientCall reader, long key) {
    return reader.operations().stream()
        .filter(operation -> reader.hasCommitted() && !operation.append() && operation.key() == key)
        .map(Operation::values);
  }

  private static boolean haveBothAppended(JsonNode edge, ClientCall from, ClientCall to) {
    long key = edge.get("key").asLong();
    return from.operations().contains(Operation.createAppend(key, edge.get("fromElement").asLong()))
        && to.operations().contains(Operation.createAppend(key, edge.get("toElement").asLong()));
  }

  private boolean isOrderWitnessed(JsonNode edge) {
    return streamReads(getCall(edge.get("witness"), "transaction"), edge.get("key").asLong())
        .anyMatch(
            values ->
                values.stream()
                    .takeWhile(value -> value != edge.get("toElement").asLong())
                    .anyMatch(value -> value == edge.get("fromElement").asLong()));
  }

  private JsonNode getEdge(int index) {
    return edges.get(index % edges.size());
  }

  private ClientCall getCall(JsonNode reference, String field) {
    return callsByRank.get(reference.get(field).asLong());
  }

  /** An invocation without a recorded completion has no call ID, so any call may match it. */
  private static Optional<ClientCall> findCall(
      JsonNode transaction, Map<String, ClientCall> callsById) {
    List<Operation> operations = QuotedTransaction.parseOperations(transaction);
    String outcome = transaction.get("outcome").asText().replace("indeterminate", "info");
    if (transaction.hasNonNull("databaseTransactionId")) {
      return Optional.ofNullable(callsById.get(transaction.get("databaseTransactionId").asText()))
          .filter(
              call ->
                  outcome.equals(call.outcome())
                      && operations.equals(call.listReportedOperations()));
    }
    return callsById.values().stream()
        .filter(
            call ->
                outcome.equals("info")
                    && operations.equals(Operation.removeResults(call.operations())))
        .findAny();
  }
}
