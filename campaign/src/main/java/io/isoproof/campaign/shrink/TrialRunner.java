package io.isoproof.campaign.shrink;

import io.isoproof.campaign.run.RunPool;
import io.isoproof.campaign.run.RunRequest;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.campaign.run.Runner;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs variants of a test within a time limit. Owned by one thread. */
final class TrialRunner {
  /** The runs that decide on a variant, and again those that confirm the last one. */
  static final int BATCH_SIZE = 3;

  static final String DIRECTORY_NAME = "trials";

  private final ShrinkTarget target;
  private final VariantWriter writer;
  private final Runner runner;
  private final Shrinker.Options options;
  private final InstantSource clock;
  private final Consumer<String> progressSink;
  private final long deadlineMillis;
  private long overheadMillis;
  private int trialCount;

  TrialRunner(
      ShrinkTarget target,
      VariantWriter writer,
      Runner runner,
      Shrinker.Options options,
      InstantSource clock,
      Consumer<String> progressSink) {
    this.target = target;
    this.writer = writer;
    this.runner = runner;
    this.options = options;
    this.clock = clock;
    this.progressSink = progressSink;
    deadlineMillis = clock.millis() + options.timeLimit().toMillis();
    overheadMillis = target.overheadMillis();
  }

  /**
   * Writes the test file of {@code variant}.
   *
   * @throws ConfigurationException if a run would refuse it
   */
  Trial createTrial(TestVariant variant) throws IOException {
    Path file =
        options.directory().resolve(DIRECTORY_NAME).resolve("%02d.yaml".formatted(trialCount + 1));
    writeTestFile(file, writer.formatTestFile(variant));
    try {
      TestFile test = new TestFileParser().parseTestFile(file);
      options.validator().accept(test);
      trialCount++;
      return new Trial(variant, file, test);
    } catch (ConfigurationException e) {
      Files.delete(file);
      throw e;
    }
  }

  /** As {@link #createTrial}, but empty for a variant such as a partition of one node. */
  Optional<Trial> tryCreateTrial(TestVariant variant) throws IOException {
    try {
      return Optional.of(createTrial(variant));
    } catch (ConfigurationException _) {
      return Optional.empty();
    }
  }

  /** Undoes the latest {@link #createTrial}. */
  void discardTrial(Trial trial) throws IOException {
    Files.delete(trial.getFile());
    trialCount--;
  }

  /** A test file can have local options, so only its owner may read it. */
  static void writeTestFile(Path file, String text) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            Files.createDirectories(file.toAbsolutePath().getParent()), ".", ".yaml");
    Files.move(Files.writeString(temporaryFile, text), file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns whether {@code batchCount} batches of {@code trial} would end before the limit. */
  boolean hasTime(Trial trial, int batchCount) {
    int jobCount = createRequest(trial).listExclusiveResources().isEmpty() ? options.jobCount() : 1;
    return hasTimeForRuns(trial, batchCount * Math.ceilDiv(BATCH_SIZE, jobCount));
  }

  private boolean hasTimeForRuns(Trial trial, int runCount) {
    return !runner.isStopped()
        && clock.millis() + runCount * (trial.getVariant().durationMillis() + overheadMillis)
            <= deadlineMillis;
  }

  /**
   * Runs a batch, and returns how many runs showed the anomaly. It ends early once that cannot
   * reach {@code requiredHitCount}, or if the time is up.
   */
  int runBatch(Trial trial, int requiredHitCount) throws IOException, InterruptedException {
    progressSink.accept(
        "trying %s: %s"
            .formatted(trial.getFile().getFileName(), trial.getVariant().formatSummary()));
    int earlierHitCount = trial.getHitCount();
    int missCount = 0;
    Map<Path, Long> startMillisByRun = new HashMap<>();
    try (RunPool pool = new RunPool(runner, options.jobCount(), progressSink)) {
      while (true) {
        RunRequest request = createRequest(trial);
        if (startMillisByRun.size() < BATCH_SIZE
            && missCount <= BATCH_SIZE - requiredHitCount
            && hasTimeForRuns(trial, 1)
            && pool.canStart(request)) {
          startMillisByRun.put(request.directory(), clock.millis());
          trial.countStart();
          pool.startRun(request);
        } else if (pool.isIdle()) {
          break;
        } else {
          RunPool.Completion completion = pool.awaitCompletion();
          long startMillis =
              startMillisByRun.getOrDefault(completion.request().directory(), clock.millis());
          missCount += completeRun(trial, completion, clock.millis() - startMillis) ? 0 : 1;
        }
      }
    }
    progressSink.accept("  %s %s".formatted(target.type(), trial.formatShare()));
    return trial.getHitCount() - earlierHitCount;
  }

  void deleteExample(Trial trial) throws IOException {
    if (trial.findExample().isPresent()) {
      deleteRun(trial.findExample().get());
      trial.clearExample();
    }
  }

  /** Returns whether the run showed the anomaly. One that failed otherwise stays for its logs. */
  private boolean completeRun(Trial trial, RunPool.Completion completion, long wallMillis)
      throws IOException {
    RunResult result = completion.result();
    Path directory = completion.request().directory();
    boolean isHit = target.isReproducedBy(result);
    if (isHit) {
      overheadMillis = Math.max(0, wallMillis - trial.getVariant().durationMillis());
    }
    boolean isExample =
        !(result.interrupted() && runner.isStopped()) && trial.addRun(directory, isHit);
    if (!isHit && !result.hasVerdict() && !runner.isStopped()) {
      progressSink.accept("  %s has no verdict: %s".formatted(directory, result.reason()));
    } else if (!isExample) {
      deleteRun(directory);
    }
    return isHit;
  }

  private void deleteRun(Path directory) throws IOException {
    if (!runner.deleteRun(directory)) {
      progressSink.accept("  a fault may remain. Run 'isoproof heal %s'.".formatted(directory));
    }
  }

  private static RunRequest createRequest(Trial trial) {
    return new RunRequest(
        trial.resolveNextRun(),
        trial.getFile(),
        Map.of(),
        trial.getTest(),
        trial.getTest().configuration().seed(),
        "");
  }
}
