package io.isoproof.cli;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.ExampleWindow;
import io.isoproof.checker.LiveCheck;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.CheckFinished;
import io.isoproof.coordinator.supervisor.CheckerMessage.FinishCheck;
import io.isoproof.coordinator.supervisor.CheckerQueries;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.recorder.CpuPriority;
import io.isoproof.recorder.HistoryReader;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.network.NetworkHistoryReader;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ProofFile;
import io.isoproof.report.explain.KeyTimelines;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.report.output.ReportWarmUp;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.incident.Incidents;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.ControlStreams;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.outcome.ProofShapes;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run while it is recorded, and answers the coordinator's requests between the steps of
 * the check. Any thread may submit requests; the one in {@link #serveRequests} owns the rest.
 */
final class RunFollower {
  /** How long no recorder may deliver a sealed batch before it counts as missing. */
  private static final Duration SEALED_READ_TIMEOUT = Duration.ofSeconds(45);

  /** Without a seal, the history ends when no recorder has delivered a batch for this long. */
  private static final Duration UNSEALED_READ_TIMEOUT = Duration.ofSeconds(5);

  /** The pause between warm-ups grows by this much each time, so a night has about 20. */
  private static final Duration WARM_UP_PAUSE_STEP = Duration.ofSeconds(30);

  /** In multiples of the last warm-up, which takes seconds with a million live keys. */
  private static final int MIN_WARM_UP_PAUSE_FACTOR = 100;

  private final Path directory;
  private final TestConfiguration configuration;
  private final CheckOptions options;
  private final Consumer<CheckerMessage> output;
  private final RecorderGroup recorders;
  private final HistoryReader reader;
  private final StreamedHistory history;
  private final LiveCheck check;
  private final ControlStreams controlStreams = new ControlStreams();
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicReference<@Nullable CheckerMessage> pendingRequest = new AtomicReference<>();
  private final Set<AnomalyType> provenTypes = EnumSet.noneOf(AnomalyType.class);
  private final Set<AnomalyType> knownTypes = EnumSet.noneOf(AnomalyType.class);
  private final Set<AnnouncedAnomaly> anomalies = new CopyOnWriteArraySet<>();
  private @Nullable CheckerMessage lastAnswer;
  private long lastQueryId;
  private volatile long analyzedCount;
  private volatile Map<String, Long> anomalyCounts = Map.of();
  private volatile boolean proofWritten;
  private volatile long readProgressNanos;
  private volatile @Nullable FinishCheck lastFinishRequest;
  private boolean hasLoweredCompilerPriority;

  /** The database settles after the digests, which leaves time to find the examples in advance. */
  private boolean isLastWarmUpDue;

  private int warmUpCount;
  private long nextWarmUpNanos = System.nanoTime();

  RunFollower(
      Path directory,
      TestConfiguration configuration,
      RecorderGroup recorders,
      CheckOptions options,
      Consumer<CheckerMessage> output) {
    this.directory = directory;
    this.configuration = configuration;
    this.recorders = recorders;
    this.options = options.withAnomalyListener(this::announceAnomaly);
    this.output = output;
    reader = new NetworkHistoryReader(recorders, wakeUps::release);
    history = new StreamedHistory(options.scratchDirectory());
    check = new LiveCheck(history, this.options);
  }

  long getAnalyzedCount() {
    return analyzedCount;
  }

  List<AnnouncedAnomaly> listAnomalies() {
    return List.copyOf(anomalies);
  }

  Map<String, Long> getAnomalyCounts() {
    return anomalyCounts;
  }

  boolean isProofWritten() {
    return proofWritten;
  }

  boolean isCutOff() {
    return reader.isCutOff();
  }

  /**
   * Replaces any unanswered request. Its batches are read while the current step still runs.
   *
   * @throws IllegalStateException if {@code request} is a query, and an earlier coordinator has
   *     ended the history without a seal. Only a new checker can answer it
   */
  void submitRequest(CheckerMessage request) {
    if (request instanceof CheckerMessage.Query query) {
      FinishCheck earlierFinish = lastFinishRequest;
      if (earlierFinish != null && earlierFinish.sealedLengths() == null) {
        throw new IllegalStateException("the run has been resumed, so the check must start again");
      }
      reader.requireLengths(query.batchCounts());
    } else if (request instanceof FinishCheck finish && !finish.equals(lastFinishRequest)) {
      lastFinishRequest = finish;
      readProgressNanos = System.nanoTime();
      reader.finishRun(finish.sealedLengths());
    }
    pendingRequest.set(request);
    wakeUps.release();
  }

  /** Runs until it is interrupted, because a coordinator may ask for the result again. */
  void serveRequests() throws InterruptedException {
    FinishCheck request = followUntilFinish();
    history.finishHistory(request.sealedLengths());
    if (history.getGaps().isEmpty() || !hasMajorityOfDirectories()) {
      CheckResult result = check.awaitResult();
      serveResult(
          history, check.addExamples(result, selectExampleWindows(result, history)), request);
    } else {
      check.close();
      try (HistorySource survivingHistory = RunHistory.open(directory)) {
        serveResult(
            survivingHistory,
            Checker.checkTransactions(
                survivingHistory,
                options,
                result -> selectExampleWindows(result, survivingHistory)),
            request);
      }
    }
  }

  private List<ExampleWindow> selectExampleWindows(
      CheckResult result, HistorySource checkedHistory) {
    return result.proofs().isEmpty()
        ? List.of()
        : Incidents.selectExampleWindows(
            result, new RunLog(controlStreams.decodeRecords(checkedHistory)), checkedHistory);
  }

  private FinishCheck followUntilFinish() throws InterruptedException {
    while (true) {
      CheckerMessage request = pendingRequest.get();
      readChunks();
      if (request instanceof FinishCheck finish && hasFinishedReading(finish)) {
        return finish;
      }
      if (request instanceof CheckerMessage.Query query && tryAnswerQuery(query)) {
        pendingRequest.compareAndSet(request, null);
      }
      if (check.hasWorkloadEnded()) {
        // Blocks that wait for their clock samples would leave seconds of the sweep for the end.
        history.publishUnsettledBlocks();
        lowerCompilerPriority();
      }
      Duration pause = check.analyzeNewBlocks();
      anomalyCounts = countProvenAnomalies();
      analyzedCount = history.getTransactionCount();
      if (pendingRequest.get() == null && isWarmUpDue()) {
        warmUpReporting();
      }
      awaitWakeUp(pause);
    }
  }

  /** The code after the workload runs once, and compiling it would take half of a single core. */
  private void lowerCompilerPriority() {
    if (!hasLoweredCompilerPriority) {
      hasLoweredCompilerPriority = true;
      CpuPriority.lowerOptimizingCompiler();
    }
  }

  private Map<String, Long> countProvenAnomalies() {
    return check.countAnomalies().entrySet().stream()
        .filter(
            entry -> provenTypes.contains(entry.getKey()) || knownTypes.contains(entry.getKey()))
        .collect(
            Collectors.toMap(
                entry ->
                    (knownTypes.contains(entry.getKey()) ? RunStatus.KNOWN_PREFIX : "")
                        + entry.getKey(),
                Map.Entry::getValue));
  }

  /** A coordinator that takes over seals again, with the same transactions and a longer run log. */
  private void serveResult(
      HistorySource checkedHistory, CheckResult result, FinishCheck firstRequest)
      throws InterruptedException {
    analyzedCount = checkedHistory.getTransactionCount();
    FinishCheck answered = firstRequest;
    CheckFinished reply = reportResult(checkedHistory, result, answered);
    while (true) {
      readChunks();
      if (pendingRequest.get() instanceof FinishCheck request && hasFinishedReading(request)) {
        if (request.sealedLengths() != null && !request.equals(answered)) {
          if (!request.hasSameWorkerStreams(firstRequest)) {
            throw new IllegalStateException(
                "the run has a new seal, so the check must start again");
          }
          answered = request;
          reply = reportResult(checkedHistory, result, request);
        }
        output.accept(reply);
        pendingRequest.compareAndSet(request, null);
      }
      awaitWakeUp(UNSEALED_READ_TIMEOUT);
    }
  }

  private void awaitWakeUp(Duration timeout) throws InterruptedException {
    if (wakeUps.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      wakeUps.drainPermits();
    }
  }

  private void readChunks() {
    List<HistoryChunk> chunks = reader.takeChunks();
    if (!chunks.isEmpty()) {
      history.addChunks(chunks);
      readProgressNanos = System.nanoTime();
    }
  }

  private boolean hasFinishedReading(FinishCheck request) {
    Map<Integer, Long> sealedLengths = request.sealedLengths();
    long stallNanos = System.nanoTime() - readProgressNanos;
    return sealedLengths == null
        ? stallNanos > UNSEALED_READ_TIMEOUT.toNanos()
        : history.coversBatches(sealedLengths) || stallNanos > SEALED_READ_TIMEOUT.toNanos();
  }

  /** In a local run, the directories of dead recorders can still hold the whole history. */
  private boolean hasMajorityOfDirectories() {
    String[] names = directory.resolve(RunLayout.RECORDERS_DIRECTORY).toFile().list();
    return names != null && names.length > recorders.addresses().size() / 2;
  }

  private boolean isWarmUpDue() {
    return history.getTransactionCount() > 0
        && (check.hasWorkloadEnded()
            ? isLastWarmUpDue && !check.hasUnsearchedBlocks()
            : System.nanoTime() - nextWarmUpNanos >= 0);
  }

  /** Digests, proofs and reports take several times as long in code that has never run. */
  private void warmUpReporting() {
    long startNanos = System.nanoTime();
    isLastWarmUpDue = false;
    if (!check.hasWorkloadEnded()) {
      check.warmUpDigests();
    }
    ReportWarmUp.formatAndDiscard(
        new CheckReport(
            directory.toString(),
            history,
            check.computeInterimResult(),
            new RunLog(controlStreams.decodeRecords(history))),
        history);
    nextWarmUpNanos =
        System.nanoTime()
            + Math.max(
                WARM_UP_PAUSE_STEP.multipliedBy(++warmUpCount).toNanos(),
                MIN_WARM_UP_PAUSE_FACTOR * (System.nanoTime() - startNanos));
  }

  /** Returns false if the history does not yet have the batches that {@code query} names. */
  private boolean tryAnswerQuery(CheckerMessage.Query query) {
    if (lastAnswer == null || lastQueryId != query.requestId()) {
      if (!history.coversBatches(query.batchCounts())) {
        return false;
      }
      history.publishUnsettledBlocks();
      if (query instanceof CheckerMessage.ListDigests) {
        isLastWarmUpDue = !check.hasWorkloadEnded();
        lowerCompilerPriority();
      } else {
        isLastWarmUpDue = false;
      }
      lastAnswer =
          CheckerQueries.answerQuery(query, check, history.getWorkerBatchCounts(), configuration);
      lastQueryId = query.requestId();
    }
    output.accept(lastAnswer);
    return true;
  }

  private CheckFinished reportResult(
      HistorySource checkedHistory, CheckResult result, FinishCheck request) {
    List<ControlRecord> stored = controlStreams.decodeRecords(checkedHistory);
    RunLog log =
        RunLog.createForHistory(
            checkedHistory,
            Stream.concat(
                    stored.stream(),
                    request.unacknowledgedRecords().stream()
                        .filter(record -> !stored.contains(record)))
                .toList());
    CheckReport report = new CheckReport(directory.toString(), checkedHistory, result, log);
    CompletableFuture<Void> timelines = startStoringTimelines(checkedHistory, report);
    StringWriter text = new StringWriter();
    BadInputException failure = null;
    try {
      new HistoryCheck(directory.toString(), directory, OutputFormat.TEXT, new PrintWriter(text))
          .publishReport(report, checkedHistory);
    } catch (BadInputException e) {
      failure = e;
    }
    timelines.join();
    CheckFinished reply =
        new CheckFinished(
            report.outcome().kind(),
            text.toString(),
            directory.toString(),
            request.sealedLengths() != null,
            result.gaps().size(),
            true,
            request.unacknowledgedRecords().size());
    return failure == null ? reply : reply.withoutFiles(ErrorMessages.describeError(failure));
  }

  /**
   * Only a local run has its manifest here, and its history at hand for {@code isoproof explain}.
   */
  private CompletableFuture<Void> startStoringTimelines(
      HistorySource checkedHistory, CheckReport report) {
    if (report.result().proofs().isEmpty() || new RunFiles(directory).hasManifest()) {
      return CompletableFuture.allOf();
    }
    List<Proof> proofs = report.listProofsByIncident().stream().map(ProofFile::proof).toList();
    return CompletableFuture.runAsync(() -> storeTimelines(checkedHistory, proofs));
  }

  private void storeTimelines(HistorySource checkedHistory, List<Proof> proofs) {
    try {
      KeyTimelines.storeTimelines(checkedHistory, proofs, directory);
    } catch (IOException | RuntimeException e) {
      System.err.println(
          "cannot write " + KeyTimelines.FILE_NAME + ": " + e); // The verdict stands.
    }
  }

  /** An announcement decides the run, so an anomaly that may be known has none. */
  private void announceAnomaly(Proof proof) {
    if (AnomalyPattern.describeProof(proof).isIncludedIn(options.knownPatterns())) {
      knownTypes.add(proof.type());
      return;
    }
    if (provenTypes.add(proof.type())) {
      try {
        ReportDirectory.writeAnnouncedProof(ProofShapes.addShapes(proof, configuration), directory);
        proofWritten = true;
      } catch (IOException e) {
        System.err.println("cannot write the proof of " + proof.type() + ": " + e);
      }
    }
    AnnouncedAnomaly anomaly = ProofClusters.createAnnouncement(proof);
    if (anomalies.add(anomaly)) {
      output.accept(new CheckerMessage.AnomalyProven(anomaly, proofWritten));
    }
  }
}
