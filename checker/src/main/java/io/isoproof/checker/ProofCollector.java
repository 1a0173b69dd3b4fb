package io.isoproof.checker;

import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.inference.Finding;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses a bounded number of examples of each type and proves them. The pipeline's thread owns it.
 */
final class ProofCollector {
  /** Claims of absence, which a transaction in a gap or in a later block could refute. */
  private static final Set<AnomalyType> ABSENCE_TYPES =
      Set.of(AnomalyType.GARBAGE_READ, AnomalyType.LOST_WRITE);

  private final AnomalyPolicy policy;
  private final Inference inference;
  private final CycleSearch search;
  private final ProofFactory factory;

  ProofCollector(
      AnomalyPolicy policy, Inference inference, CycleSearch search, ProofFactory factory) {
    this.policy = policy;
    this.inference = inference;
    this.search = search;
    this.factory = factory;
  }

  /** Returns a number that grows when a forbidden type appears or its evidence doubles. */
  int measureEvidence() {
    return policy.forbiddenTypes().stream()
        .mapToInt(
            type ->
                type.isCycle()
                    ? search.countCyclicPages(type)
                    : inference.getFindings().listFindings(type).size())
        .map(count -> Integer.SIZE - Integer.numberOfLeadingZeros(count))
        .sum();
  }

  /** Returns proofs of forbidden types from a history that is still growing. */
  List<Proof> collectInterimProofs() {
    List<Finding> findings = new ArrayList<>();
    List<CycleCandidate> cycles = new ArrayList<>();
    for (AnomalyType type : policy.forbiddenTypes()) {
      if (type.isCycle()) {
        cycles.addAll(search.findExamples(type, policy.getExampleCount(type)));
      } else {
        findings.addAll(selectFindings(type));
      }
    }
    return proveAll(findings, cycles);
  }

  /** Returns the proofs for a finished history, by type and shortest first. */
  Map<AnomalyType, List<Proof>> collectFinalProofs(boolean hasGaps) {
    List<Finding> findings = new ArrayList<>();
    List<CycleCandidate> cycles = new ArrayList<>();
    for (AnomalyType type : policy.searchedTypes()) {
      if (type.isCycle()) {
        List<CycleCandidate> examples = search.findExamples(type, policy.getExampleCount(type));
        cycles.addAll(examples);
        cycles.addAll(
            search.findRemainingCycles(
                type, examples.isEmpty() && policy.isWidestForbiddenType(type)));
      } else if (!hasGaps || !ABSENCE_TYPES.contains(type)) {
        findings.addAll(selectFindings(type));
      }
    }
    Map<AnomalyType, List<Proof>> proofs = new EnumMap<>(AnomalyType.class);
    proveAll(findings, cycles)
        .forEach(proof -> proofs.computeIfAbsent(proof.type(), _ -> new ArrayList<>()).add(proof));
    proofs.replaceAll(
        (type, examples) ->
            examples.stream()
                .sorted(Comparator.comparingInt(proof -> proof.transactions().size()))
                .limit(policy.getExampleCount(type))
                .toList());
    return proofs;
  }

  private List<Proof> proveAll(List<Finding> findings, List<CycleCandidate> cycles) {

    Set<Proof> proofs = new LinkedHashSet<>(factory.proveFindings(findings));
    List<Proof> cycleProofs = factory.proveCycles(cycles);
    cycleProofs.stream().filter(proof -> agreesWithSearch(proof, cycles)).forEach(proofs::add);
    for (int index = 0; index < cycles.size(); index++) {
      AnomalyType type = cycles.get(index).type();
      if (type.getCycleClass() == CycleClass.G0
          && proofs.stream().noneMatch(proof -> CycleTypes.includes(type, proof.type()))) {
        proofs.add(cycleProofs.get(index));
      }
    }
    return List.copyOf(proofs);
  }

  /**
   * Minimization can reach a write cycle through a key with incompatible reads, which has no order.
   * Such a proof would change the verdict for read-uncommitted, so it is used only if a write cycle
   * that the search found has no other.
   */
  private static boolean agreesWithSearch(Proof proof, List<CycleCandidate> cycles) {
    return proof.type().getCycleClass() != CycleClass.G0
        || cycles.stream().anyMatch(cycle -> CycleTypes.includes(proof.type(), cycle.type()));
  }

  /** Returns the first finding in each of several equal ranges of ranks. */
  private List<Finding> selectFindings(AnomalyType type) {
    List<Finding> findings = inference.getFindings().listFindings(type);
    int count = policy.getExampleCount(type);
    if (findings.isEmpty() && type == AnomalyType.LOST_WRITE) {
      return inference.listIndeterminateLostWrites().stream()
          .filter(factory::hasCommittedBeforeSweep)
          .limit(count)
          .toList();
    }
    if (findings.size() <= count) {
      return findings;
    }
    long firstRank = findings.getFirst().getRank();
    long rangeSize = Math.ceilDiv(findings.getLast().getRank() + 1 - firstRank, count);
    Map<Long, Finding> selected = new TreeMap<>();
    findings.forEach(
        finding -> selected.putIfAbsent((finding.getRank() - firstRank) / rangeSize, finding));
    return List.copyOf(selected.values());
  }
}
