package io.isoproof.checker;

import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleSearch;
import io.isoproof.checker.search.CycleTypes;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a bounded number of examples of each type and proves them. The pipeline's thread owns it.
 */
final class ProofCollector {
  /** Claims of absence, which a transaction in a gap or in a later block could refute. */
  private static final Set<AnomalyType> ABSENCE_TYPES =
      Set.of(AnomalyType.GARBAGE_READ, AnomalyType.LOST_WRITE);

  private static final int EXACT_EVIDENCE_COUNT = 8;

  /** The most transactions in an example of a type that includes one with an example. */
  private static final int MAX_OPTIONAL_WALK_LENGTH = 256;

  /** How many ranks before all other examples a cycle must end to be added. */
  private static final int MIN_EARLIER_RANKS = 256;

  private final AnomalyPolicy policy;
  private final Inference inference;
  private final CycleSearch search;
  private final ProofFactory factory;
  private final IntPredicate clusterFilter;

  /** {@code clusterFilter} accepts the clusters that {@code search} includes. */
  ProofCollector(
      AnomalyPolicy policy,
      Inference inference,
      CycleSearch search,
      ProofFactory factory,
      IntPredicate clusterFilter) {
    this.clusterFilter = clusterFilter;
    this.policy = policy;
    this.inference = inference;
    this.search = search;
    this.factory = factory;
  }

  /**
   * Returns a number that grows with the first examples of a forbidden type, any of which may rest
   * on predicted edges, and then whenever its evidence doubles.
   */
  int measureEvidence() {
    return policy.forbiddenTypes().stream()
        .mapToInt(
            type ->
                type.isCycle()
                    ? search.countCyclicPages(type)
                    : inference.getFindings().listFindings(type).size())
        .map(
            count ->
                Math.min(count, EXACT_EVIDENCE_COUNT)
                    + Integer.SIZE
                    - Integer.numberOfLeadingZeros(count))
        .sum();
  }

  /** Returns proofs of {@code types} from a history that is still growing. */
  List<Proof> collectInterimProofs(Set<AnomalyType> types) {
    factory.clearCaches();
    List<Finding> findings = new ArrayList<>();
    List<CycleCandidate> cycles = new ArrayList<>();
    for (AnomalyType type : selectPossibleTypes(types)) {
      if (type.isCycle()) {
        cycles.addAll(search.findExamples(type, policy.getExampleCount(type)));
      } else {
        findings.addAll(selectFindings(type));
      }
    }
    return Stream.concat(
            factory.proveFindings(findings).stream(), factory.proveInterimCycles(cycles).stream())
        .toList();
  }

  /** Returns the proofs for a finished history. */
  List<Proof> collectFinalProofs(boolean hasGaps) {
    factory.clearCaches();
    List<Finding> findings = new ArrayList<>();
    List<CycleCandidate> cycles = new ArrayList<>();
    for (AnomalyType type : selectPossibleTypes(policy.searchedTypes())) {
      if (type.isCycle()) {
        cycles.addAll(selectCycles(type, cycles));
      } else if (!hasGaps || !ABSENCE_TYPES.contains(type)) {
        findings.addAll(selectFindings(type));
      }
    }
    cycles.addAll(selectEarlierCycles(cycles));
    // Where all examples of their type count, one conflict suffices for the verdicts of other
    // models.
    int conflictCount =
        policy.forbiddenTypes().contains(AnomalyType.INCOMPATIBLE_ORDER)
            ? 1
            : AnomalyPolicy.FORBIDDEN_EXAMPLE_COUNT;
    List<Finding> conflicts =
        inference.getConflicts().listFindings(AnomalyType.INCOMPATIBLE_ORDER, clusterFilter);
    return Stream.of(
            factory.proveFindings(findings),
            hasGaps ? List.<Proof>of() : collectDeferredLosses(),
            factory.proveConflicts(selectEvenly(conflicts, conflictCount)),
            factory.proveCycles(cycles))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns proofs of the cycles that the search finds now, for the types that pass {@code filter}.
   */
  List<Proof> collectCycles(Predicate<AnomalyType> filter) {
    List<CycleCandidate> cycles = new ArrayList<>();
    for (AnomalyType type : selectPossibleTypes(policy.searchedTypes())) {
      if (filter.test(type)) {
        cycles.addAll(selectCycles(type, cycles));
      }
    }
    return factory.proveCycles(cycles);
  }

  private List<AnomalyType> selectPossibleTypes(Set<AnomalyType> types) {
    return types.stream().filter(type -> search.narrowType(type) == type).toList();
  }

  /**
   * Returns the first short forbidden cycles, unless one of {@code examples} ends about as early.
   */
  private List<CycleCandidate> selectEarlierCycles(List<CycleCandidate> examples) {
    long endRank =
        examples.stream()
            .filter(cycle -> policy.forbiddenTypes().contains(cycle.type()))
            .mapToLong(cycle -> cycle.ranks().longStream().max().orElseThrow() - MIN_EARLIER_RANKS)
            .min()
            .orElse(0);
    return CycleTypes.listWidestTypes(policy.forbiddenTypes()).stream()
        .map(search::narrowType)
        .flatMap(type -> search.findEarliestCycle(type, endRank).stream())
        .filter(cycle -> cycle.ranks().size() <= MAX_OPTIONAL_WALK_LENGTH)
        .toList();
  }

  /** Returns examples of {@code type}, given those of the types before it. */
  private List<CycleCandidate> selectCycles(AnomalyType type, List<CycleCandidate> earlierCycles) {
    List<AnomalyType> narrowerTypes =
        earlierCycles.stream()
            .map(CycleCandidate::type)
            .filter(other -> CycleTypes.includes(type, other))
            .toList();
    List<CycleCandidate> cycles =
        new ArrayList<>(search.findExamples(type, policy.getExampleCount(type)));
    boolean isExact =
        cycles.isEmpty()
            && narrowerTypes.isEmpty()
            && policy.searchedTypes().stream()
                .anyMatch(
                    other ->
                        search.narrowType(other) == type && policy.isWidestForbiddenType(other));
    cycles.addAll(search.findRemainingCycles(type, isExact, !narrowerTypes.isEmpty()));
    if (narrowerTypes.stream().anyMatch(other -> other.getOrderScope() == type.getOrderScope())) {
      cycles.removeIf(cycle -> cycle.ranks().size() > MAX_OPTIONAL_WALK_LENGTH);
    }
    return cycles;
  }

  private List<Finding> selectFindings(AnomalyType type) {
    return selectEvenly(
        inference.getFindings().listFindings(type, clusterFilter), policy.getExampleCount(type));
  }

  /** The lost write of an ok transaction violates every model, so it needs no other example. */
  private List<Proof> collectDeferredLosses() {
    return selectFindings(AnomalyType.LOST_WRITE).isEmpty()
        ? factory.proveDeferredLosses(
            policy.mayForbidDirtyReads(), AnomalyPolicy.FORBIDDEN_EXAMPLE_COUNT, clusterFilter)
        : List.of();
  }

  /** Returns the first finding in each of {@code count} equal ranges of ranks. */
  private static List<Finding> selectEvenly(List<Finding> findings, int count) {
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
