package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One anomaly with everything needed to check it. {@link ProofAssembler} creates instances.
 *
 * @param transactions exactly those that the claim and the witnesses reference. Those of a cycle
 *     come first, in cycle order
 * @param shapes the names of the workload's shapes whose keys the transactions use, if they are
 *     known. No claim depends on them
 */
public record Proof(
    AnomalyType type,
    Claim claim,
    List<ProofTransaction> transactions,
    List<CommitWitness> commitWitnesses,
    List<ClockWitness> clockWitnesses,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> shapes) {
  public Proof(
      AnomalyType type,
      Claim claim,
      List<ProofTransaction> transactions,
      List<CommitWitness> commitWitnesses,
      List<ClockWitness> clockWitnesses) {
    this(type, claim, transactions, commitWitnesses, clockWitnesses, List.of());
  }

  public Proof withShapes(List<String> names) {
    return new Proof(type, claim, transactions, commitWitnesses, clockWitnesses, names);
  }

  /**
   * Returns whether a commit witness is a read outside the final sweep. Where dirty reads are
   * permitted, such a read can return an append that is rolled back later.
   */
  public boolean assumesCommittedReads() {
    return assumesCommittedReads(transactions, commitWitnesses);
  }

  /**
   * Returns whether this proof rules out every execution that has none of {@code forbiddenTypes},
   * whichever indeterminate transactions committed. If a commit witness is a dirty read, it is G1a.
   */
  public boolean violates(Set<AnomalyType> forbiddenTypes) {
    boolean areWitnessesConclusive =
        forbiddenTypes.contains(AnomalyType.G1A) || !assumesCommittedReads();
    return switch (type) {
      case LOST_WRITE -> forbiddenTypes.contains(type) && areWitnessesConclusive;
      // Without G0, each key has one order of its committed appends.
      case INCOMPATIBLE_ORDER ->
          forbiddenTypes.contains(type)
              || (forbiddenTypes.contains(AnomalyType.G0)
                  && hasCommittedWriters()
                  && areWitnessesConclusive);
      default ->
          forbiddenTypes.contains(type)
              || (forbiddenTypes.contains(claim.classifyAnomaly()) && areWitnessesConclusive);
    };
  }

  private boolean hasCommittedWriters() {
    return claim instanceof Claim.ConflictingAppends
        || claim instanceof Claim.ReorderedCommittedAppends;
  }

  static boolean assumesCommittedReads(
      List<ProofTransaction> transactions, List<CommitWitness> commitWitnesses) {
    Set<Long> sweepRanks =
        transactions.stream()
            .filter(ProofTransaction::sweep)
            .map(ProofTransaction::rank)
            .collect(Collectors.toSet());
    return commitWitnesses.stream()
        .anyMatch(witness -> !sweepRanks.contains(witness.read().transaction()));
  }
}
