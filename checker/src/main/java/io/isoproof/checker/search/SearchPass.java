package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A subgraph that is searched with its own set of removed edges. Only the patterns whose cycles it
 * can contain remove one, so no pattern hides a cycle that is more severe or lacks one of its
 * kinds.
 *
 * @param excludedKinds a bit for each kind of stored edge that the graph for {@code type} loses
 * @param patternBits a bit for the index of each of those patterns
 */
record SearchPass(AnomalyType type, int excludedKinds, long patternBits) {
  /** A pass without real-time edges is that of a narrower type. */
  private static final List<String> STORED_KINDS =
      AnomalyPattern.EDGE_KINDS.stream().filter(name -> !name.equals("realtime")).toList();

  /**
   * Returns the largest subgraphs for each set of patterns. Each precedes those that it includes.
   */
  static List<SearchPass> listPasses(Set<AnomalyType> types, List<AnomalyPattern> patterns) {
    List<SearchPass> candidates = new ArrayList<>();
    for (AnomalyType type : types.stream().filter(AnomalyType::isCycle).sorted().toList()) {
      for (int nameBits = 0; nameBits < 1 << STORED_KINDS.size(); nameBits++) {
        candidates.add(createPass(type, nameBits, patterns));
      }
    }
    return candidates.stream()
        .filter(
            pass ->
                candidates.stream()
                    .noneMatch(
                        other ->
                            other.patternBits == pass.patternBits
                                && other.includes(pass)
                                && !other.equals(pass)))
        .sorted(
            Comparator.comparingInt(
                    (SearchPass pass) -> -CycleTypes.listIncludedTypes(pass.type).size())
                .thenComparingInt(pass -> Integer.bitCount(pass.excludedKinds)))
        .toList();
  }

  boolean includes(SearchPass other) {
    return type.includesCycles(other.type) && (excludedKinds & ~other.excludedKinds) == 0;
  }

  boolean allowsKind(int kind) {
    return (excludedKinds >>> kind & 1) == 0;
  }

  private static SearchPass createPass(
      AnomalyType type, int nameBits, List<AnomalyPattern> patterns) {
    List<String> names =
        STORED_KINDS.stream()
            .filter(name -> (nameBits >>> STORED_KINDS.indexOf(name) & 1) != 0)
            .toList();
    long patternBits = 0;
    for (int index = 0; index < patterns.size(); index++) {
      AnomalyPattern pattern = patterns.get(index);
      if (type.includesCycles(pattern.type())
          && pattern.edgeKinds().stream().noneMatch(names::contains)) {
        patternBits |= 1L << index;
      }
    }
    return new SearchPass(
        type,
        names.stream().mapToInt(AnomalyPattern::selectKinds).reduce(0, (all, bits) -> all | bits),
        patternBits);
  }
}
