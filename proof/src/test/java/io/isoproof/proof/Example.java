package io.isoproof.proof;

import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.Edge.ProcessOrder;
import io.isoproof.proof.Edge.ReadWrite;
import io.isoproof.proof.Edge.RealtimeOrder;
import io.isoproof.proof.Edge.SnapshotWriteWrite;
import io.isoproof.proof.Edge.WriteRead;
import io.isoproof.proof.Edge.WriteWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A claim with a history in which it holds, and similar histories in which it does not. The
 * examples cover every kind of claim and edge.
 */
public record Example(
    String typeName, Claim claim, String history, List<String> refutingHistories) {
  public static final String SOURCE = "io.isoproof.proof.Example#listExamples";

  /** Used wherever transaction 0 is indeterminate. */
  private static final CommitWitness COMMIT_WITNESS =
      new CommitWitness(0, "1", new ReadReference(2, 0));

  private static final ReadReference READ_OF_0 = new ReadReference(0, 0);
  private static final ReadReference READ_OF_1 = new ReadReference(1, 0);
  private static final ReadReference READ_OF_2 = new ReadReference(2, 0);
  private static final Claim WRITE_CYCLE =
      createCycle(
          new WriteWrite(0, 1, "7", "1", "2", READ_OF_2),
          new WriteWrite(1, 0, "8", "2", "1", new ReadReference(2, 1)));

  private Example(String typeName, Claim claim, String history, String... refutingHistories) {
    this(typeName, claim, history, List.of(refutingHistories));
  }

  public static List<Example> listExamples() {
    return List.of(
        new Example(
            "G0",
            WRITE_CYCLE,
            "a71 a81; a72 a82; r712 r82",
            "a71 a81; a72 a82; r712 r812",
            "a71 a81; a72 a82; r712 r8",
            "a71 a81; a72 a82; fail r712 r82",
            "a71 a81; a72 a82; info r712 r82",
            "fail a71 a81; a72 a82; r712 r82",
            "a71 a81; a72 a82; r712 r82 a71"),
        new Example(
            "G1c",
            createCycle(new WriteRead(0, 1, "7", "1", 0), new WriteRead(1, 0, "8", "2", 0)),
            "r82 a71; r71 a82",
            "r8 a71; r71 a82",
            "r82 a73; r71 a82",
            "r92 a71; r71 a82"),
        new Example(
            "G-single-item",
            createCycle(new WriteRead(0, 1, "7", "1", 0), new ReadWrite(1, 0, "8", "2", 1)),
            "info a71 a82; r71 r8; r71",
            "info a71 a82; r71 r82; r71",
            "info a71 a82; r71 r8; r7",
            "info a71 a82; r71 r8; r91"),
        new Example(
            "G-single-item",
            createCycle(
                new SnapshotWriteWrite(0, 1, "7", "1", "2", 0), new ReadWrite(1, 0, "8", "3", 0)),
            "r7 a71 a83; r8 a72",
            "r7 a91 a83; r8 a72",
            "r72 a71 a83; r8 a72"),
        new Example(
            "G-single-item",
            createCycle(
                new SnapshotWriteWrite(0, 1, "7", "1", "2", 0),
                new SnapshotWriteWrite(1, 0, "7", "2", "1", 0)),
            "r7 a71; r7 a72",
            "r7 a71; r71 a72"),
        new Example(
            "G-single",
            createCycle(
                new WriteRead(0, 1, "7", "1", 0), new Edge.PredicateReadWrite(1, 0, "8", "2", 1)),
            "a71 a82; r71 q8",
            "a71 a82; r71 r8",
            "a71 a82; r71 q83",
            "a71 a82; r71 q82"),
        new Example(
            "G-single",
            createCycle(
                new Edge.PredicateSnapshotWriteWrite(0, 1, "7", "1", "2", 0),
                new ReadWrite(1, 0, "8", "3", 0)),
            "q7 a71 a83; r8 a72",
            "r7 a71 a83; r8 a72",
            "q7 a91 a83; r8 a72",
            "q7 a71 a83; q8 a72"),
        new Example(
            "G-nonadjacent-item",
            createCycle(
                new WriteRead(0, 1, "7", "1", 0),
                new ReadWrite(1, 2, "8", "2", 1),
                new WriteRead(2, 3, "8", "2", 0),
                new ReadWrite(3, 0, "7", "1", 1)),
            "a71; r71 r8; a82; r82 r7",
            "a71; r71 r8; a82; r82 r71"),
        new Example(
            "G2-item",
            createCycle(
                new ReadWrite(0, 1, "7", "1", 0),
                new WriteRead(1, 2, "7", "1", 0),
                new ReadWrite(2, 0, "8", "2", 1)),
            "r7 a82; a71; r71 r8",
            "r7 a82; fail a71; r71 r8"),
        new Example(
            "G-single-item-process",
            createCycle(new ProcessOrder(0, 1), new ReadWrite(1, 0, "7", "1", 0)),
            "p1 a71; p1 r7",
            "p1 a71; p2 r7",
            "info p1 a71; p1 r7; r71"),
        new Example(
            "G-single-item-realtime",
            createCycle(new RealtimeOrder(0, 1), new ReadWrite(1, 0, "7", "1", 0)),
            "t01 a71; t23 r7",
            "t02 a71; t23 r7",
            "info t01 a71; t23 r7; r71"),
        new Example(
            "G1a",
            new Claim.AbortedRead(READ_OF_1, 0, "1"),
            "fail a71; r71",
            "a71; r71",
            "info a71; r71",
            "fail a71; r7",
            "fail a81; r71"),
        new Example(
            "G1b",
            new Claim.IntermediateRead(READ_OF_1, 0, "1", "2"),
            "a71 a72; r71",
            "a71 a72; r712",
            "a71 a72; r7",
            "a71 a82; r71",
            "a72 a71; r71"),
        new Example(
            "dirty-update",
            new Claim.DirtyUpdate(READ_OF_2, 0, "1", 1, "2"),
            "fail a71; info a72; r712",
            "fail a71; fail a72; r712",
            "fail a71; a72; r721",
            "fail a71; a72; r71",
            "a71; a72; r712"),
        new Example(
            "internal",
            new Claim.Internal(new ReadReference(0, 1)),
            "a71 r712",
            "a71 r721",
            "a81 r712"),
        new Example(
            "internal",
            new Claim.Internal(new ReadReference(0, 2)),
            "r71 a73 r7123",
            "r712 a73 r7123",
            "r81 a73 r7123"),
        new Example(
            "missed-own-append",
            new Claim.MissedOwnAppend(new ReadReference(0, 1), "1"),
            "a71 r72",
            "a71 r712",
            "a81 r72",
            "a73 r73 a71",
            "info a71 r72"),
        new Example(
            "G1c",
            WRITE_CYCLE,
            "info a71 a81; a72 a82; r712 r82",
            "info a71 a81; a72 a82; r72 r82"),
        new Example(
            "G0",
            WRITE_CYCLE,
            "info a71 a81; a72 a82; sweep r712 r82",
            "info a71 a81; a72 a82; sweep r72 r82"),
        new Example(
            "future-read", new Claim.FutureRead(READ_OF_0, "1"), "r71 a71", "r71 a72", "r7 a71"),
        new Example(
            "duplicate-elements", new Claim.DuplicateElements(READ_OF_0, "1"), "r7121", "r7122"),
        new Example(
            "incompatible-order",
            new Claim.IncompatibleOrder(READ_OF_0, READ_OF_1),
            "r712; r713",
            "r712; r71",
            "r71; r713",
            "r712; r813"),
        new Example(
            "incompatible-order",
            new Claim.ReorderedAppends(READ_OF_1, 0, "1", "2"),
            "a71 a72; r721",
            "a71 a72; r712",
            "a72 a71; r721"),
        new Example(
            "incompatible-order",
            new Claim.ReorderedCommittedAppends(READ_OF_1, 0, "1", "2"),
            "info a71 a81 a82; r82; r71",
            "fail a71 a81 a82; r82; r71",
            "info a71 a81 a82; r812; r71",
            "info a71 a81 a82; r82; r7"),
        new Example(
            "incompatible-order",
            new Claim.ConflictingAppends(READ_OF_2, 0, "1", new ReadReference(3, 0), 1, "2"),
            "info a71; a72; r712; r72",
            "fail a71; a72; r712; r72",
            "a71; fail a72; r712; r72",
            "a71; a72; r721; r72",
            "a71; a72; r712; r712",
            "a71; a72; r712; r7",
            "a71; a72; r71; r82",
            "a72; a71; r712; r72"),
        new Example("garbage-read", new Claim.GarbageRead(READ_OF_0, "1"), "r71", "r72", "r71 a71"),
        new Example(
            "lost-write",
            new Claim.LostWrite(READ_OF_1, 0, "1"),
            "t01 a71; sweep t23 r7",
            "t01 a71; t23 r7",
            "t01 a71; sweep t23 q7",
            "t02 a71; sweep t23 r7",
            "t01 a71; sweep t23 r71",
            "fail t01 a71; sweep t23 r7"),
        new Example(
            "lost-write",
            new Claim.LostWrite(READ_OF_1, 0, "1"),
            "info t01 a71; sweep t45 r7; t23 r71",
            "info t01 a71; sweep t45 r7; t26 r71"),
        new Example(
            "lost-update",
            new Claim.LostUpdate(READ_OF_0, READ_OF_1),
            "r71 a72; r71 a73",
            "q7 a72; r7 a73",
            "r7 a72; q7 a73",
            "r71 a72; r712 a73",
            "r71 a72; r71 a83",
            "r71 a72; fail r71 a73"));
  }

  /**
   * Returns a G2 cycle in which transaction i misses the append of transaction i + 1. The first is
   * as wide as the cycle is long.
   */
  public static Proof createLongCycle(int length) {
    List<RecordedTransaction> transactions = new ArrayList<>();
    List<Edge> edges = new ArrayList<>();
    for (int rank = 0; rank < length; rank++) {
      int next = (rank + 1) % length;
      List<MicroOperation> operations =
          new ArrayList<>(
              List.of(
                  new MicroOperation.Read(next, List.of()), new MicroOperation.Append(rank, 1)));
      if (rank == 0) {
        operations.add(new MicroOperation.Read(-1, LongStream.range(0, length).boxed().toList()));
        LongStream.range(2, length)
            .forEach(value -> operations.add(new MicroOperation.Append(1, value)));
      }
      transactions.add(
          new RecordedTransaction(
              "0:" + rank, rank, Outcome.OK, false, operations, Timing.of(0, 1), null, null, null));
      edges.add(new ReadWrite(rank, next, Integer.toString(next), "1", 0));
    }
    return new ProofAssembler(new InMemoryHistory(transactions))
        .assembleProof(new Claim.Cycle(edges), _ -> COMMIT_WITNESS);
  }

  public Proof createProof() {
    return createProof(history);
  }

  public Proof createProof(String notation) {
    return TestHistories.createProof(notation, claim, COMMIT_WITNESS);
  }

  @Override
  public String toString() {
    return typeName + ": " + history;
  }

  private static Claim createCycle(Edge... edges) {
    return new Claim.Cycle(List.of(edges));
  }
}
