package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;

/** Checks a proof without its history, by the rules in docs/internals/proof-format.md. */
public final class ProofVerifier {
  private ProofVerifier() {}

  /**
   * Checks that the claim of {@code proof} holds, has the stated type and is minimal.
   *
   * @throws InvalidProofException if it does not
   */
  public static void verifyProof(Proof proof) {
    Evidence evidence = new Evidence(proof);
    DirectAnomalyRules rules = new DirectAnomalyRules(evidence);
    switch (proof.claim()) {
      case Claim.Cycle cycle -> new CycleRules(evidence).verifyCycle(cycle.edges());
      case Claim.AbortedRead claim -> rules.verifyAbortedRead(claim);
      case Claim.IntermediateRead claim -> rules.verifyIntermediateRead(claim);
      case Claim.DirtyUpdate claim -> rules.verifyDirtyUpdate(claim);
      case Claim.Internal claim -> rules.verifyInternal(claim);
      case Claim.MissedOwnAppend claim -> rules.verifyMissedOwnAppend(claim);
      case Claim.FutureRead claim -> rules.verifyFutureRead(claim);
      case Claim.DuplicateElements claim -> rules.verifyDuplicateElements(claim);
      case Claim.IncompatibleOrder claim -> rules.verifyIncompatibleOrder(claim);
      case Claim.ConflictingAppends claim -> rules.verifyConflictingAppends(claim);
      case Claim.ReorderedAppends claim -> rules.verifyReorderedAppends(claim);
      case Claim.ReorderedCommittedAppends claim -> rules.verifyReorderedCommittedAppends(claim);
      case Claim.GarbageRead claim -> rules.verifyGarbageRead(claim);
      case Claim.LostWrite claim -> rules.verifyLostWrite(claim);
      case Claim.LostUpdate claim -> rules.verifyLostUpdate(claim);
    }
    AnomalyType actualType = proof.claim().classifyAnomaly(proof.assumesCommittedReads());
    requireThat(
        proof.type() == actualType,
        "type is %s, but the claim is of type %s",
        proof.type(),
        actualType);
    if (proof.claim() instanceof Claim.Cycle cycle) {
      cycle.conflictingReads().forEach(evidence::resolveRead);
      // A clock witness must not give edges unless an edge has shown that it holds.
      evidence.requireAllUsed();
      new MinimalityRule(
              new InducedGraph(proof, cycle, evidence), cycle.classifyAnomaly().getCycleClass())
          .verifyMinimality();
    }
    evidence.requireAllUsed();
  }
}
