package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.transport.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Adds one kind of chord at a time to a minimal cycle. */
class MinimalityAuditTest {
  private static final int CHORD_KEY = 99;

  private final ObjectNode proof = Json.MAPPER.createObjectNode();

  @Test
  void reportsAWriteReadChord() {
    createMinimalCycle("G1c", "wr", "wr", "wr");
    addDependency("wr", 0, 2);
    assertThat(findShorterCycles()).hasSize(1);
  }

  @Test
  void reportsAnAntiDependencyChordOnlyIfTheClassIsAsSevere() {
    createMinimalCycle("G-single-item", "wr", "wr", "rw");
    addDependency("rw", 0, 2);
    assertThat(findShorterCycles()).isEmpty();
    addDependency("rw", 1, 0);
    assertThat(findShorterCycles()).hasSize(1);
  }

  @Test
  void reportsACycleThatNeedsTwoChords() {
    createMinimalCycle("G-nonadjacent-item", "rw", "wr", "rw", "wr");
    addDependency("rw", 0, 2);
    assertThat(findShorterCycles()).isEmpty();
    addDependency("wr", 2, 0);
    assertThat(findShorterCycles())
        .anyMatch(
            cycle ->
                cycle.startsWith("[Edge[kind=rw, from=0, to=2], Edge[kind=wr, from=2, to=0]]"));
  }

  @Test
  void reportsAWriteWriteChordOnlyIfItsWitnessIsCollected() {
    createMinimalCycle("G1c", "wr", "wr", "wr");
    addAppend(0, CHORD_KEY, 1);
    addAppend(1, CHORD_KEY, 2);
    addAppend(2, CHORD_KEY, 3);
    addTransaction(3);
    addRead(3, CHORD_KEY, 1);
    assertThat(findShorterCycles()).isEmpty();
    proof
        .withObject("/claim/edges/0")
        .put("kind", "ww")
        .putObject("witness")
        .put("transaction", 3)
        .put("operation", 0);
    assertThat(findShorterCycles())
        .singleElement()
        .asString()
        .startsWith("[Edge[kind=ww, from=0, to=2]");
  }

  @Test
  void reportsASnapshotWriteWriteChord() {
    createMinimalCycle("G-single-item", "wr", "wr", "rw");
    addRead(0, CHORD_KEY);
    addAppend(0, CHORD_KEY, 1);
    addAppend(2, CHORD_KEY, 2);
    assertThat(findShorterCycles()).singleElement().asString().contains("snapshot-ww");
  }

  @Test
  void reportsAProcessChordOnlyIfTheTypeHasASuffix() {
    createMinimalCycle("G1c", "wr", "wr", "wr");
    proof.withObject("/transactions/2").put("process", 0);
    assertThat(findShorterCycles()).isEmpty();
    for (String type : List.of("G1c-process", "G1c-realtime")) {
      proof.put("type", type);
      assertThat(findShorterCycles()).hasSize(1);
    }
  }

  @Test
  void reportsARealTimeChordOnlyIfAClockWitnessCoversIt() {
    createMinimalCycle("G1c-realtime", "wr", "wr", "wr");
    proof.withObject("/clockWitnesses/0/evidence/samples/0").put("stream", 0).put("sendStamp", 11);
    proof
        .withObject("/clockWitnesses/0/evidence/samples/1")
        .put("stream", 2)
        .put("receiveStamp", 5);
    assertThat(findShorterCycles()).isEmpty();
    proof.withObject("/transactions/2/timing").put("startStamp", 6);
    assertThat(findShorterCycles()).singleElement().asString().contains("realtime");
  }

  @Test
  void exemptsAKeyOnlyIfACollectedReadConflicts() {
    createMinimalCycle("G1c", "wr", "wr", "wr");
    addAppend(0, CHORD_KEY, 1);
    addRead(2, CHORD_KEY, 1);
    addTransaction(3);
    addRead(3, CHORD_KEY, 2);
    assertThat(findShorterCycles()).hasSize(1);
    proof.withObject("/claim/conflictingReads/0").put("transaction", 3).put("operation", 0);
    assertThat(findShorterCycles()).isEmpty();
  }

  private List<String> findShorterCycles() {
    return new MinimalityAudit(proof).findShorterCycles();
  }

  private void createMinimalCycle(String type, String... kinds) {
    proof.put("type", type).putArray("clockWitnesses");
    for (int rank = 0; rank < kinds.length; rank++) {
      addTransaction(rank);
    }
    for (int from = 0; from < kinds.length; from++) {
      int to = (from + 1) % kinds.length;
      proof
          .withArray("/claim/edges")
          .addObject()
          .put("kind", kinds[from])
          .put("from", from)
          .put("to", to);
      addDependency(kinds[from], from, to);
    }
    assertThat(findShorterCycles()).isEmpty();
  }

  private void addTransaction(int rank) {
    ObjectNode transaction = proof.withArray("/transactions").addObject();
    transaction.put("rank", rank).put("process", rank).put("outcome", "ok").putArray("operations");
    transaction.putObject("timing").put("stream", rank).put("startStamp", 5).put("endStamp", 10);
  }

  /** Adds a {@code wr} or {@code rw} dependency on a key of its own. */
  private void addDependency(String kind, int from, int to) {
    int key = 10 * from + to;
    if (kind.equals("wr")) {
      addAppend(from, key, 1);
      addRead(to, key, 1);
    } else {
      addRead(from, key);
      addAppend(to, key, 1);
    }
  }

  private void addAppend(int rank, int key, int element) {
    addOperation(rank, "append", key).put("element", element);
  }

  private void addRead(int rank, int key, int... elements) {
    addOperation(rank, "read", key).set("elements", Json.MAPPER.valueToTree(elements));
  }

  private ObjectNode addOperation(int rank, String kind, int key) {
    return proof
        .withArray("/transactions/" + rank + "/operations")
        .addObject()
        .put("kind", kind)
        .put("key", key);
  }
}
