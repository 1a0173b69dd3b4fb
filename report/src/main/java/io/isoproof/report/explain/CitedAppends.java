package io.isoproof.report.explain;

import io.isoproof.proof.Operation;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.proof.explain.Span;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys and the elements that the explanation of a proof names.
 *
 * @param elementsByKey in the order of the explanation
 */
record CitedAppends(Map<String, Set<String>> elementsByKey) {
  /** Bounds the timelines of a long cycle. */
  static final int MAX_TIMELINE_COUNT = 8;

  static CitedAppends collectCitations(Proof proof) {
    Map<String, Set<String>> elementsByKey = new LinkedHashMap<>();
    for (Explanation.Step step : ProofExplainer.explainProof(proof).steps()) {
      for (String key : selectTexts(step.sentence(), Span.Kind.KEY)) {
        elementsByKey
            .computeIfAbsent(key, _ -> new HashSet<>())
            .addAll(selectTexts(step.sentence(), Span.Kind.WITNESS));
      }
    }
    return new CitedAppends(elementsByKey);
  }

  private static List<String> selectTexts(Sentence sentence, Span.Kind kind) {
    return sentence.spans().stream().filter(span -> span.kind() == kind).map(Span::text).toList();
  }

  /** Returns the keys that get a timeline. */
  List<String> listTimelineKeys() {
    return elementsByKey.keySet().stream().limit(MAX_TIMELINE_COUNT).toList();
  }

  boolean containsKey(String key) {
    return elementsByKey.containsKey(key);
  }

  boolean containsAppend(String key, String element) {
    return elementsByKey.getOrDefault(key, Set.of()).contains(element);
  }

  boolean containsOperation(Operation operation) {
    return operation instanceof Operation.Append(String key, String element)
        && containsAppend(key, element);
  }
}
