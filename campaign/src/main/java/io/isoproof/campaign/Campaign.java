package io.isoproof.campaign;

import io.isoproof.campaign.run.RunPool;
import io.isoproof.campaign.run.RunRequest;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.campaign.run.Runner;
import io.isoproof.report.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Executes a plan in a directory, or resumes it there. Each run is stored before it starts and when
 * it has ended, so a kill at any time loses no result. Owned by one thread.
 */
public final class Campaign {
  private static final int MAX_SLUG_LENGTH = 40;
  private static final int MAX_FAILED_START_COUNT = 3;

  private record PendingRun(CampaignRun run, RunRequest request) {}

  private final CampaignPlan plan;
  private final CampaignDirectory directory;
  private final Runner runner;
  private final InstantSource clock;
  private final Consumer<String> progressSink;

  /** All campaigns of the directory. The last is the current one. */
  private final List<CampaignState> campaigns = new ArrayList<>();

  /** The test files that were edited after the plan was made. They get no further run. */
  private final Set<Path> changedFiles = new HashSet<>();

  /** The time at which the current campaign would have started, had it never been interrupted. */
  private long originMillis;

  public Campaign(
      CampaignPlan plan,
      CampaignDirectory directory,
      Runner runner,
      InstantSource clock,
      Consumer<String> progressSink) {
    this.plan = plan;
    this.directory = directory;
    this.runner = runner;
    this.clock = clock;
    this.progressSink = progressSink;
  }

  /** Returns when all runs have ended, or the runner is stopped. The caller holds the lock. */
  public CampaignReport executeCampaign(int jobCount) throws IOException, InterruptedException {
    CampaignReport.markUnfinished(directory);
    campaigns.addAll(directory.listCampaigns());
    boolean isInterrupted = !campaigns.isEmpty() && !getState().finished();
    boolean resumes = isInterrupted && getState().planDigest().equals(plan.digest());
    originMillis = clock.millis() - (resumes ? getState().elapsedMillis() : 0);
    if (isInterrupted) {
      progressSink.accept(
          (resumes ? "resuming " : "the test files or the options have changed, so not resuming ")
              + directory.root().resolve(getState().name()));
      recoverRuns();
    }
    if (!resumes) {
      campaigns.add(createState());
    }
    progressSink.accept(
        "%s in %s, up to %d at a time"
            .formatted(describePlan(), directory.root().resolve(getState().name()), jobCount));
    storeProgress(false);
    try (RunPool pool = new RunPool(runner, jobCount, progressSink)) {
      startRuns(pool);
      while (!pool.isIdle()) {
        completeRun(pool.awaitCompletion());
        startRuns(pool);
      }
    }
    return storeProgress(changedFiles.isEmpty() && listPendingRuns().isEmpty());
  }

  private CampaignState getState() {
    return campaigns.getLast();
  }

  private void storeState(CampaignState state) throws IOException {
    campaigns.set(campaigns.size() - 1, state);
    directory.writeCampaign(state);
  }

  /** A finished state comes last, so a campaign is resumed until its report is whole. */
  private CampaignReport storeProgress(boolean isFinished) throws IOException {
    long elapsedMillis = clock.millis() - originMillis;
    storeState(getState().withProgress(elapsedMillis, false));
    campaigns.set(campaigns.size() - 1, getState().withProgress(elapsedMillis, isFinished));
    CampaignReport report = new CampaignReport(directory, List.copyOf(campaigns));
    report.writeFiles();
    if (isFinished) {
      storeState(getState());
    }
    return report;
  }

  private CampaignState createState() {
    return new CampaignState(
        CampaignDirectory.createName(campaigns, clock.instant()),
        plan.digest(),
        plan.options().label(),
        clock.millis(),
        ThreadLocalRandom.current().nextLong(1_000_000_000),
        plan.options().seedCount(),
        plan.tests().stream().map(PlannedTest::identity).toList(),
        List.of(),
        0,
        false);
  }

  private String describePlan() {
    int testCount = plan.tests().size();
    return Formats.formatAmount(testCount, "test")
        + (plan.options().timeLimit() == null
            ? ", " + Formats.formatAmount(testCount * (long) plan.options().seedCount(), "run")
            : ", repeated until the time limit,");
  }

  private void recoverRuns() throws IOException, InterruptedException {
    for (CampaignRun run : getState().runs()) {
      if (run.result() == null) {
        TestIdentity identity = getState().tests().get(run.testIndex());
        Map<String, String> overrides =
            plan.tests().stream()
                .filter(test -> test.identity().equals(identity))
                .map(PlannedTest::overrides)
                .findFirst()
                .orElse(Map.of());
        progressSink.accept("recovering " + run.name());
        RunResult result =
            runner.recoverRun(directory.resolveRun(getState(), run.name()), overrides);
        storeResult(run.withResult(result, 0, result.interrupted()), result);
      }
    }
  }

  private void startRuns(RunPool pool) throws IOException {
    while (true) {
      Optional<PendingRun> next =
          listPendingRuns().stream()
              .filter(pending -> !changedFiles.contains(pending.request.testFile()))
              .filter(pending -> pool.canStart(pending.request))
              .findFirst();
      if (next.isEmpty()) {
        return;
      }
      CampaignRun run = next.get().run;
      PlannedTest test = plan.tests().get(run.testIndex());
      if (test.hasChangedFile()) {
        changedFiles.add(test.file());
        progressSink.accept(
            test.file() + " has changed, so it gets no further run. Restore it to resume.");
        continue;
      }
      storeState(getState().withRun(run));
      progressSink.accept(
          "starting %s: %s, seed %d"
              .formatted(
                  run.name(), getState().tests().get(run.testIndex()).formatTitle(), run.seed()));
      pool.startRun(next.get().request);
    }
  }

  private void completeRun(RunPool.Completion completion) throws IOException {
    CampaignRun run =
        getState().runs().stream()
            .filter(other -> completion.request().directory().endsWith(other.name()))
            .findFirst()
            .orElseThrow();
    RunResult result = completion.result();
    storeResult(
        run.withResult(
            result,
            clock.millis() - run.startTimeMillis(),
            runner.isStopped() && result.interrupted()),
        result);
    PlannedTest test = plan.tests().get(run.testIndex());
    int retainedCount = test.test().configuration().recording().retainedRunCount();
    // A test that cannot start must not replace the runs that show something.
    if (retainedCount > 0 && result.measurements() != null) {
      new CampaignRetention(directory, runner, progressSink)
          .deleteExpiredRuns(campaigns, test.identity(), retainedCount);
    }
    storeProgress(false);
  }

  private void storeResult(CampaignRun run, RunResult result) throws IOException {
    storeState(getState().withRun(run));
    long endedCount = getState().runs().stream().filter(CampaignRun::counts).count();
    progressSink.accept(
        "[%d%s] %s: %s"
            .formatted(
                endedCount,
                plan.options().timeLimit() == null
                    ? "/" + getState().tests().size() * (long) getState().seedCount()
                    : "",
                run.name(),
                run.superseded() ? "interrupted" : CampaignReport.describeResult(result)));
  }

  /** Returns the next run of each test that has one. All tests get a seed before any the next. */
  private List<PendingRun> listPendingRuns() {
    Map<Integer, List<CampaignRun>> runsByTest =
        getState().runs().stream()
            .filter(run -> !run.superseded())
            .collect(Collectors.groupingBy(CampaignRun::testIndex));
    return IntStream.range(0, plan.tests().size())
        .mapToObj(index -> findPendingRun(index, runsByTest.getOrDefault(index, List.of())))
        .flatMap(Optional::stream)
        .sorted(Comparator.comparingInt(pending -> pending.run.seedIndex()))
        .toList();
  }

  private Optional<PendingRun> findPendingRun(int testIndex, List<CampaignRun> runs) {
    PlannedTest test = plan.tests().get(testIndex);
    if (!needsRun(test, runs)) {
      return Optional.empty();
    }
    Set<Integer> usedIndexes =
        runs.stream().map(CampaignRun::seedIndex).collect(Collectors.toSet());
    int seedIndex =
        IntStream.rangeClosed(0, runs.size())
            .filter(index -> !usedIndexes.contains(index))
            .findFirst()
            .orElseThrow();
    long seed =
        (test.declaresSeed() ? test.test().configuration().seed() : getState().firstSeed())
            + seedIndex;
    String name = "%03d-%s".formatted(getState().runs().size() + 1, createSlug(test.identity()));
    String label =
        Stream.of(plan.options().label(), test.identity().formatLabels())
            .filter(text -> text != null && !text.isEmpty())
            .collect(Collectors.joining(", "));
    return Optional.of(
        new PendingRun(
            new CampaignRun(
                name, testIndex, seedIndex, seed, clock.millis(), 0, null, false, false),
            new RunRequest(
                directory.resolveRun(getState(), name),
                test.file(),
                test.overrides(),
                test.test(),
                seed,
                label)));
  }

  /** Within a time limit, a run starts only if the test's previous one would still fit. */
  private boolean needsRun(PlannedTest test, List<CampaignRun> runs) {
    Duration timeLimit = plan.options().timeLimit();
    if (timeLimit == null) {
      return runs.size() < plan.options().seedCount();
    }
    List<CampaignRun> endedRuns = runs.stream().filter(CampaignRun::counts).toList();
    long expectedMillis =
        Math.max(
            test.test().configuration().duration().toMillis(),
            endedRuns.isEmpty() ? 0 : endedRuns.getLast().wallMillis());
    // A test that never starts would otherwise be repeated every few seconds all night.
    long failedStartCount = endedRuns.reversed().stream().takeWhile(Campaign::lacksResults).count();
    return failedStartCount < MAX_FAILED_START_COUNT
        && clock.millis() - originMillis + expectedMillis <= timeLimit.toMillis();
  }

  private static boolean lacksResults(CampaignRun run) {
    return run.result() == null || run.result().measurements() == null;
  }

  private static String createSlug(TestIdentity test) {
    String slug =
        (test.name() + "-" + String.join("-", test.labels().values()))
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^a-z0-9.]+", "-");
    return slug.substring(0, Math.min(slug.length(), MAX_SLUG_LENGTH)).replaceAll("^-|[-.]+$", "");
  }
}
