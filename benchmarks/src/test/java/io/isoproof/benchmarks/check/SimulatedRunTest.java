package io.isoproof.benchmarks.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.benchmarks.generator.RunOptions;
import io.isoproof.benchmarks.generator.RunSimulation;
import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.config.TestFileParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatedRunTest {
  private static final int LOST_UPDATE_COUNT = 8;

  /** The 35 simulated seconds have every default shape, and an outage of each cluster. */
  @Test
  void checkCountsEachLostUpdateAndPassesTheOtherCluster(@TempDir Path run) throws IOException {
    TestFileParser parser = new TestFileParser();
    Map.of("workload.workers", "80", "workload.processes", "2", "workload.rate", "5000")
        .forEach((path, text) -> parser.addOverride(path, path, text));
    RunOptions options =
        new RunOptions(
            1,
            175_000,
            parser.parseTestFile(null).configuration().workload(),
            /* clusterCount= */ 2,
            /* nodeCount= */ 3,
            LOST_UPDATE_COUNT);

    assertThat(RunSimulation.generateRun(options, run).lostUpdateCount())
        .isEqualTo(LOST_UPDATE_COUNT);

    try (RunHistory history = RunHistory.open(run)) {
      CheckResult result =
          Checker.check(
              history,
              CheckOptions.forModels(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)
                  .withThreadCount(2));
      assertThat(result.clusterVerdicts()).isEqualTo(Map.of(0, Verdict.INVALID, 1, Verdict.VALID));
      assertThat(result.statistics().indeterminateCount()).isPositive();
      assertThat(
              result.anomalyCounts().stream()
                  .filter(count -> count.type().isCycle())
                  .mapToLong(AnomalyCount::count)
                  .sum())
          .isEqualTo(LOST_UPDATE_COUNT);
    }
  }
}
