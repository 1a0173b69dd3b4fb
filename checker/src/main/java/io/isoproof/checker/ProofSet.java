package io.isoproof.checker;

import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.Proof;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The distinct proofs of a check, and the anomaly types that decide its verdicts. It is immutable.
 *
 * <p>The two differ in one case. To be minimal, a proof may have to be a write cycle on a key whose
 * reads elsewhere are incompatible. Such a key has no order, so that proof must not change the
 * verdict for read-uncommitted: it counts as the type that the search found, and is dropped if it
 * can be.
 */
final class ProofSet {
  private final Set<Proof> proofs = new LinkedHashSet<>();
  private final Set<AnomalyType> violatedTypes = EnumSet.noneOf(AnomalyType.class);

  /** Takes one proof in {@code cycleProofs} for each of {@code cycles}, narrowest type first. */
  ProofSet(List<Proof> directProofs, List<CycleCandidate> cycles, List<Proof> cycleProofs) {
    Stream.concat(
            directProofs.stream(),
            cycleProofs.stream().filter(proof -> agreesWithSearch(proof.type(), cycles)))
        .forEach(proof -> addProof(proof, proof.type()));
    for (int index = 0; index < cycles.size(); index++) {
      AnomalyType type = cycles.get(index).type();
      if (type.getCycleClass() == CycleClass.G0
          && Collections.disjoint(violatedTypes, CycleTypes.listIncludedTypes(type))) {
        addProof(cycleProofs.get(index), type);
      }
    }
  }

  List<Proof> listProofs() {
    return List.copyOf(proofs);
  }

  Set<AnomalyType> getViolatedTypes() {
    return violatedTypes;
  }

  /** Returns as many proofs of each type as {@code policy} allows, shortest first. */
  Map<AnomalyType, List<Proof>> groupByType(AnomalyPolicy policy) {
    Map<AnomalyType, List<Proof>> groups =
        proofs.stream()
            .sorted(Comparator.comparingInt(proof -> proof.transactions().size()))
            .collect(Collectors.groupingBy(Proof::type));
    groups.replaceAll((type, group) -> group.stream().limit(policy.getExampleCount(type)).toList());
    return groups;
  }

  private void addProof(Proof proof, AnomalyType violatedType) {
    proofs.add(proof);
    violatedTypes.add(violatedType);
  }

  private static boolean agreesWithSearch(AnomalyType type, List<CycleCandidate> cycles) {
    return type.getCycleClass() != CycleClass.G0
        || cycles.stream().anyMatch(cycle -> CycleTypes.includes(type, cycle.type()));
  }
}
