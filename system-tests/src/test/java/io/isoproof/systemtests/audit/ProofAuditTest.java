package io.isoproof.systemtests.audit;

import static io.isoproof.systemtests.audit.HistoryAuditTest.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows that each check of {@link ProofAudit} accepts a true proof and rejects a false one. */
class ProofAuditTest {
  private static final String APPEND = "{\"kind\": \"append\", \"key\": \"7\", \"element\": \"1\"}";
  private static final String EMPTY_READ = "{\"kind\": \"read\", \"key\": \"7\", \"elements\": []}";

  private final Map<String, ClientCall> callsById =
      new HashMap<>(
          Map.of(
              "0", createCall(1, 10, "ok", Operation.createAppend(7, 1)),
              "1", createCall(1, 20, "ok", Operation.createRead(7))));

  @Test
  void acceptsAStaleRead() throws IOException {
    ProofAudit audit = createAudit("realtime", "rw");
    assertThat(List.of(audit.findMisquotedTransactions(), audit.findFalseEdges()))
        .allMatch(List::isEmpty);
  }

  @Test
  void reportsAReadThatReturnedSomethingElse() throws IOException {
    callsById.put("1", createCall(1, 20, "ok", Operation.createRead(7, 1)));
    assertThat(createAudit("realtime", "rw").findMisquotedTransactions()).hasSize(1);
  }

  @Test
  void reportsEdgesThatTheCallsDoNotHave() throws IOException {
    callsById.put("1", createCall(2, 12, "ok", Operation.createRead(7)));
    for (String kind : List.of("realtime", "process", "wr", "rw")) {
      assertThat(createAudit(kind, "rw").findFalseEdges()).as(kind).hasSize(1);
    }
  }

  /** Audits a cycle through an append and then empty reads, with edges of {@code kinds}. */
  private ProofAudit createAudit(String... kinds) throws IOException {
    ObjectNode proof = Json.MAPPER.createObjectNode();
    for (int rank = 0; rank < kinds.length; rank++) {
      proof
          .withArray("/claim/edges")
          .addObject()
          .put("kind", kinds[rank])
          .put("from", rank)
          .put("to", (rank + 1) % kinds.length);
      proof
          .withArray("/transactions")
          .addObject()
          .put("rank", rank)
          .put("outcome", "ok")
          .put("databaseTransactionId", String.valueOf(rank))
          .putArray("operations")
          .add(Json.MAPPER.readTree(rank == 0 ? APPEND : EMPTY_READ));
    }
    return new ProofAudit(proof, callsById);
  }
}
