package io.isoproof.campaign.shrink;

import io.isoproof.campaign.run.Runner;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Searches for a small test that shows an anomaly. A database's timing is random, so a smaller
 * variant is accepted only if as many of its runs show the anomaly, and further runs confirm the
 * last one. Owned by one thread.
 */
public final class Shrinker {
  /** After a starting variant that only some runs show it in, this many more are tried. */
  private static final int MAX_ALTERNATIVE_COUNT = 2;

  /**
   * The settings of a search.
   *
   * @param directory gets the result, test.yaml, and the runs
   * @param validator throws a ConfigurationException for a test that its plugin refuses
   */
  public record Options(
      Path directory, Duration timeLimit, int jobCount, Consumer<TestFile> validator) {
    public Path resolveTestFile() {
      return directory.resolve("test.yaml");
    }
  }

  private final ShrinkTarget target;
  private final VariantWriter writer;
  private final Options options;
  private final Reductions reductions;
  private final TrialRunner trials;
  private final Set<TestVariant> triedVariants = new HashSet<>();
  private final List<TestVariant> rejectedReductions = new ArrayList<>();

  /** Each is smaller than the one before. */
  private final List<Trial> acceptedTrials = new ArrayList<>();

  private boolean hasSkippedVariant;

  public Shrinker(
      ShrinkTarget target,
      VariantWriter writer,
      Runner runner,
      Options options,
      InstantSource clock,
      Consumer<String> progressSink) {
    this.target = target;
    this.writer = writer;
    this.options = options;
    reductions = new Reductions(target);
    trials = new TrialRunner(target, writer, runner, options, clock, progressSink);
  }

  /** Writes the smallest variant's test file, or returns empty if no run showed the anomaly. */
  public Optional<Trial> shrinkTest() throws IOException, InterruptedException {
    trials.discardTrial(trials.createTrial(target.original())); // Reports a lost jar, for example.
    findStartingVariant();
    if (triedVariants.isEmpty()) {
      Files.delete(options.directory().resolve(TrialRunner.DIRECTORY_NAME));
      throw new ConfigurationException("no run fits in the time limit. Raise --time-limit.");
    }
    if (acceptedTrials.isEmpty()) {
      return Optional.empty();
    }
    int requiredHitCount = acceptedTrials.getLast().getHitCount();
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = tryReductions(requiredHitCount);
    }
    Trial result = confirmResult(requiredHitCount);
    writeResult(result);
    for (Trial trial : acceptedTrials) {
      if (!trial.equals(result)) {
        trials.deleteExample(trial);
      }
    }
    return Optional.of(result);
  }

  /** Returns whether the time limit or a signal left a variant untried. */
  public boolean hasSkippedVariant() {
    return hasSkippedVariant;
  }

  private void findStartingVariant() throws IOException, InterruptedException {
    int bestHitCount = 0;
    int alternativeCount = 0;
    for (TestVariant variant : reductions.listStartingVariants()) {
      if (bestHitCount == TrialRunner.BATCH_SIZE || alternativeCount == MAX_ALTERNATIVE_COUNT) {
        return;
      }
      alternativeCount += bestHitCount > 0 ? 1 : 0;
      if (tryVariant(variant, bestHitCount + 1)) {
        bestHitCount = acceptedTrials.getLast().getHitCount();
        acceptedTrials.subList(0, acceptedTrials.size() - 1).clear();
      }
    }
  }

  private boolean tryReductions(int requiredHitCount) throws IOException, InterruptedException {
    TestVariant current = acceptedTrials.getLast().getVariant();
    for (TestVariant variant : reductions.listSmallerVariants(current)) {
      boolean removesFault = variant.faults().size() < current.faults().size();
      if (removesFault || !hasFailedBefore(current, variant)) {
        if (tryVariant(variant, requiredHitCount)) {
          return true;
        }
        if (!removesFault && triedVariants.contains(variant)) {
          rejectedReductions.add(variant);
        }
      }
    }
    return false;
  }

  /** A reduction that a larger test did not survive is not tried again, or chance would pass it. */
  private boolean hasFailedBefore(TestVariant current, TestVariant variant) {
    return Stream.<Function<TestVariant, Object>>of(
            TestVariant::nodeCount, TestVariant::shapes, TestVariant::computeLeadMillis)
        .filter(part -> !part.apply(variant).equals(part.apply(current)))
        .anyMatch(
            part -> rejectedReductions.stream().map(part).anyMatch(part.apply(variant)::equals));
  }

  /** Accepts {@code variant} if enough of its runs show the anomaly. */
  private boolean tryVariant(TestVariant variant, int requiredHitCount)
      throws IOException, InterruptedException {
    Optional<Trial> trial =
        triedVariants.contains(variant) ? Optional.empty() : trials.tryCreateTrial(variant);
    if (trial.isEmpty()) {
      return false;
    }
    // Once there is a result, the time of one batch is left for its confirmation.
    if (!trials.hasTime(trial.get(), acceptedTrials.isEmpty() ? 1 : 2)) {
      hasSkippedVariant = true;
      trials.discardTrial(trial.get());
      return false;
    }
    triedVariants.add(variant);
    if (trials.runBatch(trial.get(), requiredHitCount) < requiredHitCount) {
      trials.deleteExample(trial.get());
      return false;
    }
    if (!acceptedTrials.isEmpty()) {
      trials.deleteExample(acceptedTrials.getLast()); // It has the data of all nodes.
    }
    acceptedTrials.add(trial.get());
    writeResult(trial.get());
    return true;
  }

  /** A variant may have been accepted by chance. Then a larger one is the result. */
  private Trial confirmResult(int requiredHitCount) throws IOException, InterruptedException {
    List<Trial> confirmedTrials = new ArrayList<>();
    for (Trial trial : acceptedTrials.reversed()) {
      confirmedTrials.add(trial);
      if (!trials.hasTime(trial, 1)) {
        break;
      }
      if (trials.runBatch(trial, 0) >= requiredHitCount) {
        return trial;
      }
    }
    return confirmedTrials.stream()
        .max(Comparator.comparingDouble(Trial::computeShare))
        .orElseThrow();
  }

  private void writeResult(Trial trial) throws IOException {
    TrialRunner.writeTestFile(
        options.resolveTestFile(),
        "# Showed %s %s.\n%s"
            .formatted(
                target.type(), trial.formatShare(), writer.formatTestFile(trial.getVariant())));
  }
}
