package io.isoproof.checker;

import static io.isoproof.proof.AnomalyType.INCOMPATIBLE_ORDER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.RandomSweepRun.Variant;
import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run has the same keys to reread, verdicts and export with digests as with lists. */
class DigestEquivalenceTest {
  private static final int SEED_COUNT = Integer.getInteger("isoproof.digestSeedCount", 600);
  private static final List<CheckOptions> OPTIONS =
      List.of(
          Histories.ALL_MODELS,
          CheckOptions.forModels(ConsistencyModel.READ_COMMITTED).withThreadCount(2),
          CheckOptions.forModels(ConsistencyModel.READ_UNCOMMITTED).withThreadCount(1));
  private static final Set<AnomalyType> ORDER_DEPENDENT_TYPES =
      Set.of(AnomalyType.G1B, AnomalyType.DIRTY_UPDATE, AnomalyType.LOST_UPDATE);

  @TempDir Path directory;

  private record Summary(
      Map<ConsistencyModel, Verdict> verdicts, Set<AnomalyType> types, Set<AnomalyType> permitted) {
    static Summary of(CheckResult result) {
      return new Summary(
          result.modelVerdicts(), result.proofs().keySet(), result.permittedProofs().keySet());
    }

    /**
     * The lowest-ranked of a key's incompatible reads selects the order that gives edges and is
     * searched for {@code ORDER_DEPENDENT_TYPES}. A cold check may rank a sweep's list before the
     * read that it repeats.
     */
    Summary ignoreRankOrder() {
      return types.contains(INCOMPATIBLE_ORDER) || permitted.contains(INCOMPATIBLE_ORDER)
          ? new Summary(
              verdicts, removeOrderDependentTypes(types), removeOrderDependentTypes(permitted))
          : this;
    }

    private static Set<AnomalyType> removeOrderDependentTypes(Set<AnomalyType> types) {
      return types.stream()
          .filter(type -> !type.isCycle() && !ORDER_DEPENDENT_TYPES.contains(type))
          .collect(Collectors.toSet());
    }
  }

  @Test
  void digestsAndListsAreEquivalentInRandomRuns() throws Exception {
    Map<Verdict, Integer> verdictCounts = new EnumMap<>(Verdict.class);
    int digestCount = 0;
    int staleDigestCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      CheckOptions options = OPTIONS.get((int) (seed % OPTIONS.size()));
      try (RandomSweepRun run = new RandomSweepRun(seed, options, directory)) {
        for (int sweepCount = seed % 4 == 0 ? 2 : 1; sweepCount > 0; sweepCount--) {
          run.runSweep();
          run.runLaterTransactions();
          assertEqual(
              run,
              "incomplete keys of seed " + seed,
              variant -> variant.check.listIncompleteKeys(Map.of(0, 0L, 1, 0L), 100));
        }
        assertEqual(run, "live check of seed " + seed, variant -> Summary.of(finishCheck(variant)));
        verdictCounts.merge(compareColdChecks(run, seed), 1, Integer::sum);
        digestCount += run.digestCount;
        staleDigestCount += run.staleDigestCount;
      }
    }
    System.out.printf("%s, %d digests, %d stale%n", verdictCounts, digestCount, staleDigestCount);
    assertThat(verdictCounts.values()).hasSize(3).allMatch(count -> count > SEED_COUNT / 20);
    assertThat(digestCount).isGreaterThan(SEED_COUNT);
    assertThat(staleDigestCount).isGreaterThan(SEED_COUNT / 10);
  }

  /** The cold check uses other models than the check that computed the digests. */
  private Verdict compareColdChecks(RandomSweepRun run, long seed) throws IOException {
    CheckOptions options = OPTIONS.get((int) (seed / OPTIONS.size() % OPTIONS.size()));
    try (HistorySource lists = run.withLists.recording.openHistory(directory, new Random(seed));
        HistorySource digests =
            run.withDigests.recording.openHistory(directory, new Random(seed))) {
      CheckResult result = checkCold(digests, options, seed);
      assertThat(Summary.of(result).ignoreRankOrder())
          .as("cold check of seed %d", seed)
          .isEqualTo(Summary.of(checkCold(lists, options, seed)).ignoreRankOrder());
      ExportFilter filter =
          switch ((int) (seed % 5)) {
            case 0 -> new ExportFilter(Set.of("1", "1025"), null, null);
            case 1 -> new ExportFilter(Set.of(), Duration.ofSeconds(3), null);
            default -> ExportFilter.ALL;
          };
      assertThat(exportHistory(digests, filter))
          .as("export of seed %d", seed)
          .isEqualTo(exportHistory(lists, filter));
      return result.verdict();
    }
  }

  private static void assertEqual(
      RandomSweepRun run, String description, Function<Variant, Object> query) {
    assertThat(query.apply(run.withDigests)).as(description).isEqualTo(query.apply(run.withLists));
  }

  private static CheckResult finishCheck(Variant variant) {
    variant.history.finishHistory(BatchRecording.countBatches(variant.recording.getBatches()));
    try {
      return variant.check.awaitResult();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static CheckResult checkCold(HistorySource history, CheckOptions options, long seed) {
    Tuning tuning = seed % 2 == 0 ? Tuning.DEFAULT : RandomlyTunedChecker.createTuning(~seed);
    return Histories.checkWithTuning(history, options, tuning);
  }

  private static String exportHistory(HistorySource history, ExportFilter filter)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JepsenExporter.exportHistory(history, filter, JepsenFormat.EDN, output);
    return output.toString(UTF_8);
  }
}
