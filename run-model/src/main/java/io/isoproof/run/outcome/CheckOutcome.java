package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ClusterNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a checked history. Every command and every output format takes it from {@link
 * #decideOutcome}.
 *
 * @param result the checker's result, with the verdict and the reason of this outcome
 * @param run null for a history that no run recorded
 */
public record CheckOutcome(RunOutcome.Kind kind, CheckResult result, @Nullable RunFindings run) {
  /**
   * What a run's log shows, apart from its transactions.
   *
   * @param coverage the total over {@code clusters}
   */
  public record RunFindings(
      RunDuration duration,
      Coverage coverage,
      List<HealthCheck> health,
      List<ClusterCoverage> clusters) {}

  /**
   * Returns the first outcome that applies: unknown for gaps, invalid, unknown for a run that
   * tested too little, a stuck fault, unhealthy, valid. It depends on the arguments alone, and is
   * the same for its own {@link #result}.
   */
  public static CheckOutcome decideOutcome(CheckResult result, RunLog log) {
    if (log.findRunStart().isEmpty()) {
      CheckResult limited =
          log.findUndecidedDurability()
              .filter(_ -> result.verdict() == Verdict.VALID)
              .map(ControlRecord.DurabilityUndecided::sweepFailure)
              .map(result::withUnknownVerdict)
              .orElse(result);
      return new CheckOutcome(convertVerdict(limited.verdict()), limited, null);
    }
    return decideRunOutcome(result, log.findRunStart().get().configuration(), log);
  }

  /**
   * Returns the record with which an export gets the verdict on durability of the run in {@code
   * log}.
   */
  public static Optional<ControlRecord.DurabilityUndecided> summarizeDurability(RunLog log) {
    if (log.findRunStart().isEmpty()) {
      return log.findUndecidedDurability();
    }
    TestConfiguration configuration = log.findRunStart().get().configuration();
    return findSweepFailure(configuration, log)
        .map(failure -> new ControlRecord.DurabilityUndecided(failure, null, false));
  }

  private static CheckOutcome decideRunOutcome(
      CheckResult result, TestConfiguration configuration, RunLog log) {
    RunFindings run = collectFindings(configuration, log);
    List<String> doubts = new ArrayList<>();
    if (result.verdict() == Verdict.INVALID) {
      List<Integer> clusterIndexes = ProofClusters.listClusterIndexes(log, result);
      String origin = "The proofs are from " + ClusterNames.describeClusters(clusterIndexes) + ".";
      return new CheckOutcome(
          RunOutcome.Kind.INVALID,
          clusterIndexes.isEmpty()
              ? result
              : result.withReason(appendSentences(result.reason(), List.of(origin))),
          run);
    }
    run.duration()
        .findShortfall()
        .ifPresentOrElse(
            doubts::add, () -> doubts.addAll(ClusterCoverage.listShortfalls(run.clusters())));
    findSweepFailure(configuration, log).ifPresent(doubts::add);
    run.health().stream()
        .filter(check -> check.status() == HealthCheck.Status.NOT_CHECKED)
        .map(
            check ->
                "The health check %s did not finish (%s).".formatted(check.name(), check.detail()))
        .forEach(doubts::add);
    if (result.verdict() == Verdict.UNKNOWN || !doubts.isEmpty()) {
      String checkerReason = result.verdict() == Verdict.UNKNOWN ? result.reason() : "";
      return new CheckOutcome(
          RunOutcome.Kind.UNKNOWN,
          result.withUnknownVerdict(appendSentences(checkerReason, doubts)),
          run);
    }

    List<String> problems = new ArrayList<>();
    int stuckCount = log.getStuckFaults().size();
    if (stuckCount > 0) {
      problems.add(stuckCount == 1 ? "A fault is stuck." : stuckCount + " faults are stuck.");
    }
    run.health().stream()
        .filter(HealthCheck::hasFailed)
        .forEach(check -> problems.add("The health check " + check.name() + " failed."));
    RunOutcome.Kind healthKind =
        problems.isEmpty() ? RunOutcome.Kind.VALID : RunOutcome.Kind.UNHEALTHY;
    return new CheckOutcome(
        stuckCount > 0 ? RunOutcome.Kind.STUCK_FAULT : healthKind,
        result.withReason(appendSentences(result.reason(), problems)),
        run);
  }

  private static RunFindings collectFindings(TestConfiguration configuration, RunLog log) {
    RunDuration duration = RunDuration.measureDuration(configuration, log);
    List<ClusterCoverage> clusters = ClusterCoverage.measureClusters(configuration, log, duration);
    return new RunFindings(
        duration,
        clusters.stream()
            .map(ClusterCoverage::coverage)
            .reduce(Coverage::addCoverage)
            .orElseThrow(),
        HealthChecks.evaluateChecks(configuration.health(), log, clusters),
        clusters);
  }

  private static RunOutcome.Kind convertVerdict(Verdict verdict) {
    return switch (verdict) {
      case VALID -> RunOutcome.Kind.VALID;
      case INVALID -> RunOutcome.Kind.INVALID;
      case UNKNOWN -> RunOutcome.Kind.UNKNOWN;
    };
  }

  /** The oldest histories have no reread timeout, and no rereads. */
  private static Optional<String> findRereadFailure(TestConfiguration configuration, RunLog log) {
    if (configuration.timeouts().reread() == null) {
      return Optional.empty();
    }
    return log.findRereads().isEmpty()
        ? Optional.of("the run ended before its rereads")
        : log.findRereads().map(ControlRecord.RereadsEnded::failure);
  }

  private static Optional<String> findSweepFailure(TestConfiguration configuration, RunLog log) {
    if (!configuration.durability()) {
      return Optional.empty();
    }
    Optional<String> failure =
        log.findSweep().isEmpty()
            ? Optional.of("the run ended before it")
            : log.findSweep().map(ControlRecord.SweepEnded::failure);
    return failure
        .or(() -> findRereadFailure(configuration, log))
        .map(
            cause ->
                "The final sweep did not finish ("
                    + cause
                    + "), so lost writes would go unnoticed. Run 'isoproof heal' if the run's processes died. Otherwise look for errors in logs/ and nodes/, or raise the test file's timeouts.");
  }

  /** Appends the {@code sentences} that {@code text} does not have yet. */
  private static String appendSentences(String text, List<String> sentences) {
    return sentences.stream()
        .filter(sentence -> !text.contains(sentence))
        .collect(Collectors.joining(" ", text + " ", ""))
        .strip();
  }
}
