package io.isoproof.coordinator.supervisor;

import io.isoproof.checker.LiveCheck;
import io.isoproof.checker.inference.KeyPage;
import io.isoproof.coordinator.supervisor.CheckerMessage.DigestsListed;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListDigests;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListIncompleteKeys;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.generator.KeyLayout;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Computes a live checker's answers, without I/O. The thread that owns the check calls it. */
public final class CheckerQueries {
  /** The clusters of a request share this many keys. */
  private static final int KEYS_PER_ANSWER = 100_000;

  private static final int MIN_KEYS_PER_CLUSTER = 2_000;

  private CheckerQueries() {}

  /**
   * Answers {@code query}.
   *
   * @param batchCounts by worker stream, exactly the batches whose transactions {@code check} has
   */
  public static CheckerMessage answerQuery(
      CheckerMessage.Query query,
      LiveCheck check,
      Map<Integer, Long> batchCounts,
      TestConfiguration configuration) {
    return switch (query) {
      case ListIncompleteKeys request -> listIncompleteKeys(request, check);
      case ListDigests request ->
          new DigestsListed(
              request.requestId(),
              check
                  .computeDigests(streamRecentKeys(request, configuration))
                  .map(digests -> new ExpectedDigests(batchCounts, digests))
                  .orElse(null));
    };
  }

  private static IncompleteKeys listIncompleteKeys(ListIncompleteKeys request, LiveCheck check) {
    int clusterCount = Math.max(1, request.firstKeyByCluster().size());
    Optional<Map<Integer, KeyPage>> listed =
        check.listIncompleteKeys(
            request.firstKeyByCluster(),
            Math.max(MIN_KEYS_PER_CLUSTER, KEYS_PER_ANSWER / clusterCount));
    Map<Integer, IncompleteKeys.Page> pages = new TreeMap<>();
    listed
        .orElse(Map.of())
        .forEach(
            (cluster, page) ->
                pages.put(
                    cluster,
                    new IncompleteKeys.Page(
                        page.listKeys(),
                        page.listExpectedLengths(),
                        page.lengthsByNode(),
                        page.nextKey())));
    return new IncompleteKeys(request.requestId(), pages, listed.isEmpty());
  }

  private static LongStream streamRecentKeys(ListDigests request, TestConfiguration configuration) {
    TestConfiguration.WorkloadSection workload = configuration.workload();
    int clusterCount = configuration.database().countClusters();
    return IntStream.range(0, clusterCount)
        .mapToObj(
            cluster ->
                new KeyLayout(workload.options(), workload.workerCount(), cluster, clusterCount))
        .flatMapToLong(
            layout -> layout.streamLiveKeys(request.retiredCounts(), request.lastCounts()));
  }
}
