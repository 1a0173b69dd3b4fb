package io.isoproof.run.incident;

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
          case Claim.Cycle cycle -> findMissedWriter(cycle).orElseGet(() -> findFirstRank(proof));
          default -> findFirstRank(proof);
        };
    return proof.transactions().stream()
        .filter(transaction -> transaction.rank() == rank)
        .findFirst()
        .orElseThrow();
  }

  private static OptionalLong findMissedWriter(Claim.Cycle cycle) {
    return cycle.edges().stream()
        .filter(Edge.ReadWrite.class::isInstance)
        .mapToLong(Edge::to)
        .min();
  }

  private static long findFirstRank(Proof proof) {
    return proof.transactions().stream().mapToLong(ProofTransaction::rank).min().orElseThrow();
  }
}
