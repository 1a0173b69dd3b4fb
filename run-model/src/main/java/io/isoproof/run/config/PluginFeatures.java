package io.isoproof.run.config;

import io.isoproof.api.ReadPattern;
import io.isoproof.proof.ConsistencyModel;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The optional parts of the workload that a test's plugin declares. */
record PluginFeatures(Set<ReadPattern> readPatterns, boolean supportsPauses) {
  /** Below snapshot isolation, a correct index scan can miss or repeat a row that moves. */
  PluginFeatures restrictToModels(List<ConsistencyModel> models) {
    Set<ReadPattern> patterns = EnumSet.noneOf(ReadPattern.class);
    patterns.addAll(readPatterns);
    if (models.stream().noneMatch(model -> model.implies(ConsistencyModel.SNAPSHOT_ISOLATION))) {
      patterns.remove(ReadPattern.SECONDARY_INDEX);
    }
    return new PluginFeatures(patterns, supportsPauses);
  }
}
