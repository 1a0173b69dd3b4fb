package io.isoproof.proof;

import java.util.List;

/**
 * One anomaly with everything needed to check it. {@link ProofAssembler} creates instances.
 *
 * @param transactions exactly those that the claim and the witnesses reference. Those of a cycle
 *     come first, in cycle order
 */
public record Proof(
    AnomalyType type,
    Claim claim,
    List<ProofTransaction> transactions,
    List<CommitWitness> commitWitnesses,
    List<ClockWitness> clockWitnesses) {}
