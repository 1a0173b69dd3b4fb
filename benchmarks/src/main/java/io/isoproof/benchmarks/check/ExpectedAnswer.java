package io.isoproof.benchmarks.check;

import io.isoproof.benchmarks.generator.DataLoss;
import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.Isolation;
import io.isoproof.benchmarks.generator.ProcessIds;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.ProofVerifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What a check for {@code model} must report, derived from how the history was generated. */
record ExpectedAnswer(GeneratorOptions options, ConsistencyModel model) {
  private static final int MAX_PROOFS_PER_TYPE = 32;

  boolean isValid() {
    return listRequiredTypes().isEmpty();
  }

  /** Verifies {@code proofs}, and returns each way in which they differ from the expected ones. */
  List<String> findMismatches(List<Proof> proofs) {
    proofs.forEach(ProofVerifier::verifyProof);
    List<String> mismatches = new ArrayList<>();
    Set<AnomalyType> requiredTypes = listRequiredTypes();
    for (AnomalyType type : AnomalyType.values()) {
      List<Proof> proofsOfType = proofs.stream().filter(proof -> proof.type() == type).toList();
      if (proofsOfType.isEmpty() && requiredTypes.contains(type)) {
        mismatches.add(type + " was not reported");
      }
      if (proofsOfType.size() > MAX_PROOFS_PER_TYPE) {
        mismatches.add(type + " has " + proofsOfType.size() + " proofs");
      }
      if (options.dataLoss() == DataLoss.NONE
          && isPreventedByDatabase(type)
          && !proofsOfType.stream().allMatch(ExpectedAnswer::hasPlantedTransaction)) {
        mismatches.add(type + " was reported among transactions that were not planted");
      }
    }
    return mismatches;
  }

  /**
   * Returns the forbidden types that were planted, or that the database produces in large numbers.
   */
  private Set<AnomalyType> listRequiredTypes() {
    Set<AnomalyType> types = EnumSet.noneOf(AnomalyType.class);
    types.addAll(options.planting().types());
    if (options.dataLoss() != DataLoss.NONE && options.finalReads().sweep()) {
      types.add(AnomalyType.LOST_WRITE);
    }
    if (options.isolation() == Isolation.SNAPSHOT) {
      types.add(AnomalyType.G2_ITEM);
    }
    if (options.isolation() == Isolation.BROKEN) {
      types.addAll(List.of(AnomalyType.G_SINGLE_ITEM, AnomalyType.LOST_UPDATE));
    } else if (hasStaleSnapshots()) {
      types.add(AnomalyType.G_SINGLE_ITEM_PROCESS);
    }
    types.removeIf(type -> type != AnomalyType.LOST_WRITE && !model.forbids(type));
    return types;
  }

  private boolean isPreventedByDatabase(AnomalyType type) {
    ConsistencyModel guarantee =
        switch (options.isolation()) {
          case SERIALIZABLE ->
              hasStaleSnapshots()
                  ? ConsistencyModel.SERIALIZABLE
                  : ConsistencyModel.STRICT_SERIALIZABLE;
          case SNAPSHOT ->
              hasStaleSnapshots()
                  ? ConsistencyModel.SNAPSHOT_ISOLATION
                  : ConsistencyModel.STRONG_SNAPSHOT_ISOLATION;
          case BROKEN -> ConsistencyModel.READ_COMMITTED;
        };
    return guarantee.forbids(type)
        || ConsistencyModel.STRONG_READ_COMMITTED.forbids(type)
        || type == AnomalyType.LOST_WRITE;
  }

  private boolean hasStaleSnapshots() {
    return options.staleSnapshots().fraction() > 0;
  }

  private static boolean hasPlantedTransaction(Proof proof) {
    return proof.transactions().stream()
        .anyMatch(transaction -> ProcessIds.isPlanted((Long) transaction.process().value()));
  }
}
