package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.LiveCheck;
import io.isoproof.checker.Verdict;
import io.isoproof.checker.inference.KeyPage;
import io.isoproof.coordinator.run.CheckerMessage;
import io.isoproof.coordinator.run.CheckerMessage.CheckFinished;
import io.isoproof.coordinator.run.CheckerMessage.FinishCheck;
import io.isoproof.coordinator.run.CheckerMessage.IncompleteKeys;
import io.isoproof.coordinator.run.CheckerMessage.ListIncompleteKeys;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ReportWarmUp;
import io.isoproof.run.log.RunLog;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run while it is recorded, and answers the coordinator's requests between the steps of
 * the check. Any thread may submit requests; the one in {@link #serveRequests} owns the rest.
 */
final class RunFollower {
  private static final int KEYS_PER_PAGE = 100_000;

  /** How often the history is read while a request waits for it. */
  private static final Duration REQUEST_POLL_INTERVAL = Duration.ofMillis(25);

  /** The pause between warm-ups grows by this much each time, so a night has about 20. */
  private static final Duration WARM_UP_PAUSE_STEP = Duration.ofSeconds(30);

  private final Path directory;
  private final CheckOptions options;
  private final Consumer<CheckerMessage> output;
  private final RunHistory history;
  private final LiveCheck check;
  private final BlockingQueue<CheckerMessage> requests = new LinkedBlockingQueue<>();
  private final Set<AnomalyType> provenTypes = EnumSet.noneOf(AnomalyType.class);
  private @Nullable IncompleteKeys lastKeys;
  private volatile long analyzedCount;
  private int warmUpCount;
  private long nextWarmUpNanos = System.nanoTime();

  RunFollower(Path directory, CheckOptions options, Consumer<CheckerMessage> output) {
    this.directory = directory;
    this.options = options.withAnomalyListener(this::announceAnomaly);
    this.output = output;
    history = RunHistory.follow(directory);
    check = new LiveCheck(history, this.options);
  }

  long getAnalyzedCount() {
    return analyzedCount;
  }

  void submitRequest(CheckerMessage request) {
    requests.add(request);
  }

  /** Runs until it is interrupted, because the coordinator may ask for the result again. */
  void serveRequests() throws InterruptedException {
    CheckFinished reply = finishCheck(followUntilFinish());
    while (true) {
      output.accept(reply);
      requests.take();
    }
  }

  private FinishCheck followUntilFinish() throws InterruptedException {
    CheckerMessage request = null;
    while (true) {
      history.refresh();
      if (request instanceof FinishCheck finish && (history.isComplete() || !finish.sealed())) {
        return finish;
      }
      if (request instanceof ListIncompleteKeys list && tryListKeys(list)) {
        request = null;
      }
      if (check.hasSweepBegun()) {
        // Blocks that wait for their clock samples would leave seconds of the sweep for the end.
        history.tryPublishBatches(Map.of());
      }
      Duration pause = check.analyzeNewBlocks();
      analyzedCount = history.getTransactionCount();
      if (request == null && requests.isEmpty() && isWarmUpDue()) {
        warmUpReporting();
      }
      request = pollLatestRequest(request, request == null ? pause : REQUEST_POLL_INTERVAL);
    }
  }

  private boolean isWarmUpDue() {
    return System.nanoTime() - nextWarmUpNanos >= 0
        && history.getTransactionCount() > 0
        && !check.hasSweepBegun();
  }

  /** Proofs and reports take several times as long in code that has never run. */
  private void warmUpReporting() {
    ReportWarmUp.formatAndDiscard(
        new CheckReport(
            directory.toString(),
            history,
            check.computeInterimResult(),
            RunLog.readFromHistory(history)),
        history);
    nextWarmUpNanos = System.nanoTime() + WARM_UP_PAUSE_STEP.multipliedBy(++warmUpCount).toNanos();
  }

  /** Returns the request that replaces {@code pending}, or else {@code pending}. */
  private @Nullable CheckerMessage pollLatestRequest(
      @Nullable CheckerMessage pending, Duration timeout) throws InterruptedException {
    CheckerMessage latest = pending;
    for (CheckerMessage next = requests.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        next != null;
        next = requests.poll()) {
      latest = next;
    }
    return latest;
  }

  /** Returns false if the history does not yet have the batches that {@code request} names. */
  private boolean tryListKeys(ListIncompleteKeys request) {
    if (lastKeys == null || lastKeys.requestId() != request.requestId()) {
      if (!history.tryPublishBatches(request.batchCounts())) {
        return false;
      }
      Optional<KeyPage> listed = check.listIncompleteKeys(request.cursor(), KEYS_PER_PAGE);
      KeyPage page = listed.orElse(new KeyPage(List.of(), null));
      lastKeys =
          new IncompleteKeys(
              request.requestId(),
              page.listKeys(),
              page.listExpectedLengths(),
              page.nextCursor(),
              listed.isEmpty());
    }
    output.accept(lastKeys);
    return true;
  }

  private CheckFinished finishCheck(FinishCheck request) throws InterruptedException {
    if (request.sealed()) {
      CheckResult result = check.awaitResult();
      if (isFinalResult(result)) {
        return reportResult(history, result, request);
      }
    }
    check.close();
    try (HistorySource survivingHistory = RunHistory.open(directory)) {
      return reportResult(
          survivingHistory, Checker.checkTransactions(survivingHistory, options), request);
    }
  }

  /** Returns false if the seal or a recorder's catch-up could give a cold check another verdict. */
  private boolean isFinalResult(CheckResult result) {
    return result.gaps().isEmpty()
        && (result.verdict() == Verdict.INVALID || history.matchesColdReading());
  }

  private CheckFinished reportResult(
      HistorySource checkedHistory, CheckResult result, FinishCheck request) {
    RunLog log =
        new RunLog(
            Stream.concat(
                    RunLog.readRecords(checkedHistory).stream(),
                    request.unacknowledgedRecords().stream())
                .distinct()
                .toList());
    CheckReport report = new CheckReport(directory.toString(), checkedHistory, result, log);
    StringWriter text = new StringWriter();
    try {
      new HistoryCheck(directory.toString(), directory, OutputFormat.TEXT, new PrintWriter(text))
          .publishReport(report, checkedHistory);
    } catch (BadInputException e) {
      // On a full disk, the verdict still reaches the user.
      text.append(
          "The results are incomplete (%1$s). To write them, run 'isoproof check %2$s --directory %2$s'.%n"
              .formatted(e.getMessage(), directory));
    }
    return new CheckFinished(
        report.outcome().kind(), text.toString(), directory.toString(), result.gaps().size());
  }

  private void announceAnomaly(Proof proof) {
    if (provenTypes.add(proof.type())) {
      output.accept(new CheckerMessage.AnomalyProven(proof.type().toString()));
    }
  }
}
