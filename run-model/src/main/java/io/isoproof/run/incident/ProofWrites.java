package io.isoproof.run.incident;

import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.util.OptionalLong;

/** Locates a proof at the write that it concerns, because its read can be hours later. */
public final class ProofWrites {
  private ProofWrites() {}

  /**
   * Returns the transaction at which the anomaly is counted. For two incompatible reads, whose
   * proof has no writer, it is the earlier reader.
   */
  public static ProofTransaction selectWriter(Proof proof) {
    long rank =
        switch (proof.claim()) {
          case Claim.LostWrite claim -> claim.writer();
          case Claim.AbortedRead claim -> claim.writer();
          case Claim.IntermediateRead claim -> claim.writer();
          case Claim.DirtyUpdate claim -> claim.writer();
          case Claim.LostUpdate claim ->
              Math.max(claim.read().transaction(), claim.otherRead().transaction());
          case Claim.Cycle cycle -> findCycleWriter(cycle).orElseGet(() -> findFirstRank(proof));
          default -> findFirstRank(proof);
        };
    return proof.transactions().stream()
        .filter(transaction -> transaction.rank() == rank)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the index of a transaction's cluster among those of its run's history. */
  public static int computeClusterIndex(ProofTransaction transaction) {
    return KeyRanges.findCluster(Long.parseLong(transaction.operations().getFirst().key()));
  }

  /** Returns a writer whose append a read missed, or else the source of another data edge. */
  private static OptionalLong findCycleWriter(Claim.Cycle cycle) {
    OptionalLong missedWriter =
        cycle.edges().stream()
            .filter(
                edge -> edge instanceof Edge.ReadWrite || edge instanceof Edge.PredicateReadWrite)
            .mapToLong(Edge::to)
            .min();
    return missedWriter.isPresent()
        ? missedWriter
        : cycle.edges().stream()
            .filter(
                edge -> !(edge instanceof Edge.RealtimeOrder || edge instanceof Edge.ProcessOrder))
            .mapToLong(Edge::from)
            .min();
  }

  private static long findFirstRank(Proof proof) {
    return proof.transactions().stream().mapToLong(ProofTransaction::rank).min().orElseThrow();
  }
}
