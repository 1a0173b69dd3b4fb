package io.isoproof.proof;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The models that a set of anomalies rules out, split as in Elle's results and sorted by name.
 *
 * @param not the weakest violated models
 * @param alsoNot the other violated models, each of which implies one in {@code not}
 */
public record ViolatedModels(List<ConsistencyModel> not, List<ConsistencyModel> alsoNot) {
  /** Returns those of {@link ConsistencyModel#listReportedModels} that pass {@code isViolated}. */
  public static ViolatedModels of(
      Predicate<ConsistencyModel> isViolated, Collection<ConsistencyModel> requested) {
    List<ConsistencyModel> violated =
        ConsistencyModel.listReportedModels(requested).stream()
            .filter(isViolated)
            .sorted(Comparator.comparing(ConsistencyModel::toString))
            .toList();
    Predicate<ConsistencyModel> isWeakest =
        model -> violated.stream().noneMatch(other -> other != model && model.implies(other));
    return new ViolatedModels(
        violated.stream().filter(isWeakest).toList(),
        violated.stream().filter(isWeakest.negate()).toList());
  }
}
