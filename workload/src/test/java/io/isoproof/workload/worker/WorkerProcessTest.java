package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.ReadPattern;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListSum;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.ReadResult.Status;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.IndexShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.LongShape;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkerProcessTest {
  private static final int WORKER_COUNT = 4;
  private static final int LIVE_KEY_COUNT = 200;
  private static final long FIRST_KEY = KeyRanges.getFirstKeyOfKeySpace(0);
  private static final int FIRST_RANGE = KeyRanges.findRange(FIRST_KEY);
  private static final long MARKER_KEY = KeyLayout.computeMarkerKey(0, "run");
  private static final List<Node> NODES =
      List.of(new Node(0, "n1", "127.0.0.1", 1), new Node(1, "n2", "127.0.0.1", 2));

  private final FakePlugin plugin = new FakePlugin();
  private final FakeStreamWriter writer = new FakeStreamWriter();
  private WorkerRequest.Start startRequest = new WorkerRequest.Start(0);
  private final Semaphore statusOutput = new Semaphore(1);
  private volatile WorkerStatus lastStatus;
  private volatile TaskResult lastResult;
  private WorkerProcess process;
  private KeyLayout keyLayout;
  private long lastTaskId;
  private ExpectedDigests expectedDigests;
  private Map<Long, List<Long>> storedLists;

  @AfterEach
  void closeProcess() {
    process.submitRequest(new WorkerRequest.Exit());
    process.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, WorkloadOptions.ADAPTIVE_LOOKAHEAD})
  void runsOnlyRecordedInvocationsAndEndsEachOnceAcrossALossOfMajority(int lookahead)
      throws Exception {
    AtomicBoolean ranUnrecorded = new AtomicBoolean();
    plugin.interceptor =
        _ ->
            ranUnrecorded.compareAndSet(
                false, plugin.transactionCount.get() > writer.invocationCount.get());
    startWorkload(lookahead, 200);

    writer.majority.acquire();
    Thread.sleep(200);
    writer.majority.release();
    long resumedCount = plugin.transactionCount.get() + 200;
    waitUntil(() -> plugin.transactionCount.get() > resumedCount);
    exitProcess();

    assertThat(ranUnrecorded).isFalse();
    assertThat(writer.getCompletions()).hasSize((int) plugin.transactionCount.get());
    assertThat(writer.endedInvocations.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, writer.invocationCount.get()).boxed().toList());
  }

  @Test
  void corruptListThatExceedsABatchIsRecordedAsCommittedWithItsStart() throws Exception {
    plugin.corruptList = new Random(1).longs(4_500_000).toArray();
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().getFirst() instanceof MicroOperation.Read read) {
            plugin.onceCorruptKey.set(read.key());
            plugin.interceptor = _ -> {};
          }
        };
    startWorkload(2, 2_000);
    exitProcess();

    assertThat(
            writer.transactions.stream()
                .flatMap(transaction -> transaction.microOperations().stream()))
        .filteredOn(operation -> operation instanceof Read read && read.values() != null)
        .map(operation -> ((Read) operation).values().size())
        .contains(MicroOperation.Read.MAX_ELEMENT_COUNT);
    assertThat(writer.getCompletions()).allMatch(completion -> completion.outcome() == Outcome.OK);
  }

  @Test
  void lastStatusOfAnIdleProcessIsClosedAndHasAllCompletions() throws Exception {
    startWorkload(2, 200);
    exitProcess();

    process.close();

    assertThat(lastStatus.phase()).isEqualTo(WorkerStatus.Phase.CLOSED);
    assertThat(lastStatus.recordedCount()).isEqualTo(plugin.transactionCount.get());
  }

  @Test
  void processThatClosesDuringATaskReportsNoClosure() throws Exception {
    startWorkload(2, 200);
    waitUntil(() -> lastStatus != null && lastStatus.phase() == WorkerStatus.Phase.RUNNING);

    process.close();

    assertThat(lastStatus.phase()).isEqualTo(WorkerStatus.Phase.RUNNING);
  }

  @Test
  void statusHasTheDriversLoadTimeOnceItIsLoaded() throws Exception {
    CompletableFuture<Boolean> release = hangOneCall("loadDriver");
    startWorkload(2, 1);
    waitUntil(() -> lastStatus != null);
    assertThat(lastStatus.driverLoadMillis()).isNull();

    release.complete(true);

    waitUntil(() -> lastStatus.driverLoadMillis() != null);
  }

  @Test
  void workloadEndsAtItsDurationWithoutARequest() throws Exception {
    startRequest = new WorkerRequest.Start(0, System.nanoTime() / 1_000_000 - 57_000, 60_000);
    startWorkload(2, 1);

    waitUntil(
        () ->
            lastStatus != null
                && lastStatus.okCount() > 0
                && lastStatus.phase() == WorkerStatus.Phase.IDLE);

    runProbe();
    exitProcess();
  }

  @Test
  void idleProcessHasRecordedTheCountsOfItsWorkloadAndOfNothingElse() throws Exception {
    AtomicLong callCount = new AtomicLong();
    AtomicLong conflictCount = new AtomicLong();
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().getFirst().key() != MARKER_KEY
              && callCount.incrementAndGet() % 5 == 0) {
            conflictCount.incrementAndGet();
            throw new ConnectException("conflict");
          }
        };
    startRequest = new WorkerRequest.Start(0, System.nanoTime() / 1_000_000, 600_000, MARKER_KEY);
    startWorkload(2, 200);
    process.submitRequest(new WorkerRequest.Stop());
    waitUntil(
        () ->
            lastStatus != null
                && lastStatus.okCount() > 0
                && lastStatus.phase() == WorkerStatus.Phase.IDLE);
    List<WorkerCounts> counts = List.copyOf(writer.workerCounts);
    long workloadCount = callCount.get();
    long workloadConflictCount = conflictCount.get();
    runProbe();
    exitProcess();

    assertThat(writer.workerCounts).containsExactlyElementsOf(counts);
    assertThat(counts.stream().mapToLong(WorkerCounts::transactionCount).sum())
        .isEqualTo(workloadCount);
    assertThat(
            counts.stream()
                .flatMap(record -> record.shapes().stream())
                .mapToLong(WorkerCounts.ShapeCounts::conflictCount)
                .sum())
        .isEqualTo(workloadConflictCount);
  }

  @Test
  void countsAreRecordedWhileTheStatusOutputBlocks() throws Exception {
    startRequest = new WorkerRequest.Start(0, System.nanoTime() / 1_000_000, 600_000);
    startWorkload(2, 1);

    statusOutput.acquire();
    try {
      waitUntil(statusOutput::hasQueuedThreads);
      int expectedCount = writer.workerCounts.size() + 2;
      waitUntil(() -> writer.workerCounts.size() >= expectedCount);
    } finally {
      statusOutput.release();
    }

    assertThat(writer.workerCounts).anyMatch(counts -> !counts.appendSpans().isEmpty());
  }

  @Test
  void workloadEndsWithoutARequestWhenARecorderAnnouncesItsEnd() throws Exception {
    startWorkload(2, 1);

    writer.listener.onWorkloadEnded();

    waitUntil(
        () ->
            lastStatus != null
                && lastStatus.okCount() > 0
                && lastStatus.phase() == WorkerStatus.Phase.IDLE);
    runProbe();
    exitProcess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workloadCancelsInvocationsThatAreRecordedAfterItsEnd(boolean getsStopRequest)
      throws Exception {
    startWorkload(0, 100);
    writer.majority.acquire();

    assertNoTransactionAfterRecordingStall(
        getsStopRequest
            ? () -> process.submitRequest(new WorkerRequest.Stop())
            : writer.listener::onWorkloadEnded);
  }

  @Test
  void confirmationCancelsAnAppendThatIsRecordedAfterAStopRequest() throws Exception {
    startWorkload(0, 1);
    runProbe();
    // The task opens its client just before it records its append.
    plugin.callListener =
        method -> {
          if (method.equals("openClient")) {
            writer.majority.acquireUninterruptibly();
          }
        };
    process.submitRequest(new WorkerRequest.AppendAndRead(++lastTaskId, List.of(MARKER_KEY)));

    assertNoTransactionAfterRecordingStall(() -> process.submitRequest(new WorkerRequest.Stop()));
  }

  /** Runs {@code cancelTask} while the sessions wait for {@code writer.majority}. */
  private void assertNoTransactionAfterRecordingStall(Runnable cancelTask) throws Exception {
    waitUntil(() -> lastStatus != null && lastStatus.recordingStalled());
    cancelTask.run();
    long expectedCount = plugin.transactionCount.get();
    writer.majority.release();
    exitProcess();

    assertThat(plugin.transactionCount).hasValue(expectedCount);
    assertThat(writer.endedInvocations.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, writer.invocationCount.get()).boxed().toList());
  }

  @Test
  void unclassifiedErrorIsIndeterminateWithANewProcessAndNoSecret() throws Exception {
    plugin.interceptor =
        _ -> {
          throw new IOException("login with s3cret timed out");
        };
    startWorkload(2, 20);
    exitProcess();

    assertThat(writer.getCompletions())
        .extracting(Completion::outcome)
        .containsOnly(Outcome.INDETERMINATE);
    assertThat(writer.getCompletions()).extracting(Completion::process).doesNotHaveDuplicates();
    assertThat(writer.getCompletions())
        .extracting(Completion::error)
        .containsOnly("IOException: login with [redacted] timed out");
  }

  @Test
  void databaseTransactionIdHasNoSecret() throws Exception {
    plugin.interceptor = transaction -> transaction.setDatabaseTransactionId("tester:s3cret/7");
    startWorkload(2, 20);
    exitProcess();

    assertThat(writer.getCompletions())
        .extracting(Completion::databaseTransactionId)
        .containsOnly("tester:[redacted]/7");
  }

  @Test
  void interruptsAClientThatIgnoresItsTimeout() throws Exception {
    plugin.interceptor = _ -> new CountDownLatch(1).await();
    startWorkload(2, WORKER_COUNT);
    exitProcess();

    assertThat(writer.getCompletions())
        .extracting(Completion::outcome)
        .containsOnly(Outcome.INDETERMINATE);
  }

  @Test
  void keysOfAShapeRetireOnlyInItsOwnTurns() throws Exception {
    Map<Integer, Long> countsByKeySpace = new ConcurrentHashMap<>();
    plugin.interceptor =
        transaction ->
            countsByKeySpace.merge(
                KeyRanges.findKeySpace(transaction.getOperations().getFirst().key()),
                1L,
                Long::sum);
    startWorkload(new WorkloadOptions(List.of(FixedShape.HOT, FixedShape.OBSERVER), 0, 2_000), 1);
    waitUntil(() -> countsByKeySpace.size() == 2);
    exitProcess();

    // At the end, each worker may cancel one invocation.
    countsByKeySpace.forEach(
        (index, count) ->
            assertThat(writer.counts.getTotal(index)).isBetween(count, count + WORKER_COUNT));
  }

  @ParameterizedTest
  @CsvSource({
    "'', NONE",
    "KEY_RANGE, NONE KEY_RANGE",
    "KEY_RANGE SECONDARY_INDEX, NONE KEY_RANGE SECONDARY_INDEX"
  })
  void runsAndRecordsOnlyThePermittedQueries(String patternNames, String expectedKinds)
      throws Exception {
    Set<ReadPattern> patterns =
        Stream.of(ReadPattern.values())
            .filter(pattern -> patternNames.contains(pattern.name()))
            .collect(Collectors.toSet());

    startWorkload(new WorkloadOptions(List.of(new IndexShape()), 2, 2_000, patterns), 500);
    exitProcess();

    List<io.isoproof.history.MicroOperation.Read> reads =
        writer.transactions.stream()
            .flatMap(transaction -> transaction.microOperations().stream())
            .filter(io.isoproof.history.MicroOperation.Read.class::isInstance)
            .map(io.isoproof.history.MicroOperation.Read.class::cast)
            .toList();
    assertThat(reads.stream().map(read -> read.queryKind().name()).distinct())
        .containsExactlyInAnyOrder(expectedKinds.split(" ", -1));
    assertThat(reads.stream().anyMatch(read -> read.hasMissingRow()))
        .isEqualTo(!patterns.isEmpty());
  }

  @Test
  void comparesTheIndexWithTheTableAndRecordsNothing() throws Exception {
    plugin.pinsReads = true;
    startWorkload(
        new WorkloadOptions(List.of(new IndexShape()), 2, 2_000, Set.of(ReadPattern.values())),
        500);
    long key =
        writer.transactions.stream()
            .flatMap(transaction -> transaction.microOperations().stream())
            .filter(io.isoproof.history.MicroOperation.Append.class::isInstance)
            .findFirst()
            .orElseThrow()
            .key();
    KeySelection buckets =
        new KeySelection.IndexBuckets(InvocationCounts.ZERO, getInvocationCounts());
    readKeys(1, buckets); // Ends the workload.

    assertThat(readKeys(1, buckets))
        .returns(ReadResult.Status.ANSWERED, ReadResult::status)
        .returns(null, ReadResult::indexDifference);
    plugin.keyWithoutIndexEntry = key;
    assertThat(readKeys(1, buckets).indexDifference())
        .matches("returns \\[.+] for key " + key + ", but no row through its secondary index");
    assertThat(writer.transactions).isEmpty();
  }

  @Test
  void pauseMayOutlastTheTimeout() throws Exception {
    AtomicInteger pauseCount = new AtomicInteger();
    plugin.interceptor =
        transaction -> {
          for (MicroOperation operation : transaction.getOperations()) {
            transaction.pauseBefore(operation);
          }
          pauseCount.addAndGet(transaction.hasPauses() ? 1 : 0);
        };

    startWorkload(new WorkloadOptions(List.of(new LongShape()), 2, 1), 1);
    waitUntil(() -> pauseCount.get() >= 2);
    exitProcess();

    assertThat(writer.getCompletions())
        .allMatch(completion -> completion.outcome() == Outcome.OK)
        .anyMatch(completion -> completion.timing().latencyMicros() >= 500_000);
  }

  @Test
  void keepsAppendingWhenKeysRetireFasterThanTransactionsRun() throws Exception {
    AtomicLong readOnlyCount = new AtomicLong();
    plugin.interceptor = transaction -> readOnlyCount.addAndGet(transaction.isReadOnly() ? 1 : 0);
    startWorkload(
        new WorkloadOptions(
            List.of(FixedShape.createCustom(40, 40, 0, 200, KeyDistribution.UNIFORM, 0, 4)),
            0,
            200),
        2_000);
    exitProcess();

    assertThat(readOnlyCount.get()).isBetween(1L, plugin.transactionCount.get() / 8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openClient",
        "executeTransaction",
        "classifyError",
        "describeError",
        "isConnected",
        "close"
      })
  void workloadEndsEveryInvocationOnceAlthoughOneCallHangs(String method) throws Exception {
    plugin.interceptor =
        _ -> {
          if (plugin.transactionCount.get() < 10) {
            throw new ConnectException();
          }
        };
    CompletableFuture<Boolean> release = hangOneCall(method);
    startWorkload(2, 100);
    runProbe();
    assertThat(release.getNumberOfDependents()).isEqualTo(1);
    release.complete(true);
    exitProcess();

    assertThat(writer.getCompletions()).hasSize((int) plugin.transactionCount.get());
    assertThat(writer.endedInvocations.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, writer.invocationCount.get()).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"openPinnedClient", "executeTransaction"})
  void sweepReadsEveryKeyAlthoughOneCallHangs(String method) throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    CompletableFuture<Boolean> release = hangOneCall(method);

    TaskResult result = runSweep(getInvocationCounts());

    assertThat(release.getNumberOfDependents()).isEqualTo(1);
    assertThat(result.reads()).extracting(ReadResult::status).containsOnly(Status.ROUTED);
    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
  }

  @Test
  void sweepReadsRecentKeysOnEveryNodeAndOtherKeysOnce() throws Exception {
    plugin.pinsReads = true;
    startWorkload(2, 3_000);
    runProbe();
    Map<Long, Integer> readCounts = new ConcurrentHashMap<>();
    plugin.interceptor =
        transaction ->
            transaction
                .getOperations()
                .forEach(read -> readCounts.merge(read.key(), 1, Integer::sum));

    TaskResult result = runSweep(getInvocationCounts());

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
    assertThat(readCounts.values())
        .containsOnly(1, 2)
        .filteredOn(count -> count == 2)
        .hasSize(LIVE_KEY_COUNT);
    assertThat(result.reads().stream().mapToLong(ReadResult::keyCount).sum())
        .isEqualTo(readCounts.size() + (long) LIVE_KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatRefusesReadsIsUnansweredAndDelaysNoOther(boolean pinsReads) throws Exception {
    plugin.pinsReads = pinsReads;
    startWorkload(2, 1_000);
    runProbe();
    plugin.interceptor =
        transaction -> {
          if (transaction.getNode().index() == 0) {
            throw new ConnectException("refused");
          }
        };

    TaskResult result = runSweep(getInvocationCounts());

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
    Status completeStatus = pinsReads ? Status.ANSWERED : Status.ROUTED;
    assertThat(result.reads())
        .extracting(ReadResult::status)
        .containsExactly(Status.UNANSWERED, completeStatus, completeStatus);
    assertThat(result.reads().getFirst().error()).contains("refused");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keysThatFailOrHangLeaveNoOtherKeyUnread(boolean hangs) throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    List<Long> failingKeys = List.of(0L, 57L);
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().stream()
              .anyMatch(read -> failingKeys.contains(read.key()))) {
            new CountDownLatch(hangs ? 1 : 0).await();
            throw new IOException("the key is corrupt");
          }
        };
    List<Long> keys = LongStream.range(0, 100).boxed().toList();

    ReadResult result = readKeys(0, new KeySelection.Listed(keys));

    assertThat(result.status()).isEqualTo(Status.UNANSWERED);
    assertThat(keys)
        .filteredOn(key -> result.listLengths().get(key.intValue()) == TaskResult.UNREAD)
        .isEqualTo(failingKeys);
    assertThat(result.failedKey()).isIn(failingKeys);
  }

  @Test
  void confirmationDoesNotCountItsOwnIndeterminateAppends() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    AtomicBoolean hasFailed = new AtomicBoolean();
    plugin.interceptor =
        transaction -> {
          if (!hasFailed.getAndSet(true)) {
            plugin.applyTransaction(transaction);
            throw new IOException("the connection was reset after the commit");
          }
        };

    assertThat(
            runTask(taskId -> new WorkerRequest.AppendAndRead(taskId, List.of(MARKER_KEY)))
                .listLengths())
        .containsExactly(1);
  }

  @Test
  void cancelledConfirmationHasNoResult() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    CountDownLatch attempt = new CountDownLatch(1);
    plugin.interceptor =
        _ -> {
          attempt.countDown();
          throw new ConnectException("refused");
        };
    long taskId = lastTaskId + 1;
    process.submitRequest(new WorkerRequest.AppendAndRead(taskId, List.of(MARKER_KEY)));
    attempt.await();
    waitUntil(() -> lastStatus.phase() == WorkerStatus.Phase.SWEEPING);

    process.submitRequest(new WorkerRequest.Stop());

    waitUntil(() -> lastStatus.phase() == WorkerStatus.Phase.IDLE);
    assertThat(lastStatus.hasCompletedTask(taskId)).isFalse();
  }

  @Test
  void onlyUnpinnedReadsOfRecentKeysTakePartInCycles() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    InvocationCounts total = getInvocationCounts();

    assertThat(readKinds(new KeySelection.Recent(total, total, 0, 1)))
        .containsOnly(SweepKind.ROUTED);
    assertThat(readKinds(new KeySelection.Older(total, List.of(FIRST_RANGE))))
        .containsOnly(SweepKind.PINNED);
    assertThat(readKinds(new KeySelection.Marker(MARKER_KEY))).containsOnly(SweepKind.PINNED);
  }

  @Test
  void readReportsOneNodesListAndConfirmationAppendsToIt() throws Exception {
    startRequest = new WorkerRequest.Start(0, 0, Long.MAX_VALUE, MARKER_KEY);
    startWorkload(2, 1_000);
    runProbe();
    plugin.staleNodeIndex = 1;
    List<Long> keys = List.of(MARKER_KEY);

    assertThat(readKeys(1, new KeySelection.Listed(keys)).listLengths()).containsExactly(0);
    assertThat(readKeys(0, new KeySelection.Marker(MARKER_KEY)).listLengths()).containsExactly(1);
    assertThat(runTask(taskId -> new WorkerRequest.AppendAndRead(taskId, keys)).listLengths())
        .containsExactly(2);
  }

  @Test
  void keyThatRefusesAppendsDoesNotBlockTheConfirmationOfAnother() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    List<Long> keys = List.of(MARKER_KEY - 1, MARKER_KEY);
    AtomicBoolean triedLastKey = new AtomicBoolean();
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().getFirst().key() == MARKER_KEY) {
            triedLastKey.set(true);
          } else if (!triedLastKey.get()) {
            throw new IOException("the key is corrupt");
          }
        };

    assertThat(runTask(taskId -> new WorkerRequest.AppendAndRead(taskId, keys)).listLengths())
        .containsExactly(1, 1);
  }

  @Test
  void sweepSplitsTransactionsThatAreTooLargeForTheDatabase() throws Exception {
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().size() > 20) {
            throw new IOException("too many operations");
          }
        };
    startWorkload(2, 1_000);
    runProbe();
    runSweep(InvocationCounts.ZERO);

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
  }

  @Test
  void terminatesWhenItsStreamIsFenced() throws Exception {
    startWorkload(2, 1);
    RecordingException fenced = new RecordingException(RecordingException.Reason.FENCED, "sealed");

    writer.listener.onFailed(fenced);

    assertThatThrownBy(process::awaitTermination).hasCause(fenced);
  }

  private void startWorkload(int lookahead, int transactionCount) throws InterruptedException {
    startWorkload(
        new WorkloadOptions(
            List.of(
                FixedShape.createCustom(1, 4, 0.1, LIVE_KEY_COUNT, KeyDistribution.UNIFORM, 0, 4)),
            lookahead,
            200),
        transactionCount);
  }

  private void startWorkload(WorkloadOptions options, int transactionCount)
      throws InterruptedException {
    keyLayout = new KeyLayout(options, WORKER_COUNT);
    Cluster cluster = new Cluster("run", NODES, Map.of("password", "s3cret"));
    WorkerConfiguration configuration =
        new WorkerConfiguration(
            "fake",
            List.of(),
            cluster,
            new RecorderGroup("run", List.of("127.0.0.1:3"), null),
            0,
            new WorkerParameters(
                0, 0, 1, 0, WORKER_COUNT, WORKER_COUNT, 0, 1, options, ClockFault.NONE));
    process =
        new WorkerProcess(
            configuration,
            plugin,
            (_, listener) -> {
              writer.listener = listener;
              return writer;
            },
            status -> {
              statusOutput.acquireUninterruptibly();
              statusOutput.release();
              lastResult = status.lastResult();
              lastStatus = status;
            });
    process.submitRequest(startRequest);
    waitUntil(() -> plugin.transactionCount.get() >= transactionCount);
  }

  /** Makes the next call of {@code method} ignore interrupts until the result is completed. */
  private CompletableFuture<Boolean> hangOneCall(String method) {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicBoolean hasHung = new AtomicBoolean();
    plugin.callListener =
        name -> {
          if (name.equals(method) && !hasHung.getAndSet(true)) {
            release.join();
          }
        };
    return release;
  }

  private InvocationCounts getInvocationCounts() {
    return InvocationCounts.of(writer.invocationCount.get());
  }

  private void runProbe() throws InterruptedException {
    runTask(taskId -> new WorkerRequest.AppendAndRead(taskId, List.of()));
  }

  /** Reads the recent keys on both nodes, and then the older ones on the second. */
  private TaskResult runSweep(InvocationCounts retiredCounts) throws InterruptedException {
    KeySelection recent = new KeySelection.Recent(retiredCounts, getInvocationCounts(), 0, 1);
    KeySelection older =
        new KeySelection.Older(retiredCounts, keyLayout.listRetiredRanges(retiredCounts));
    return runTask(
        taskId ->
            new WorkerRequest.Read(
                taskId,
                List.of(new NodeRead(0, recent), new NodeRead(1, recent), new NodeRead(1, older)),
                null));
  }

  /** Forgets what was recorded so far, and reads {@code keys}. */
  private ReadResult readKeys(int nodeIndex, KeySelection keys) throws InterruptedException {
    writer.transactions.clear();
    writer.digests.clear();
    return runTask(
            taskId ->
                new WorkerRequest.Read(
                    taskId, List.of(new NodeRead(nodeIndex, keys)), expectedDigests))
        .reads()
        .getFirst();
  }

  private List<SweepKind> readKinds(KeySelection keys) throws InterruptedException {
    readKeys(0, keys);
    return writer.transactions.stream().map(RecordedTransaction::sweepKind).toList();
  }

  private Map<Long, List<Long>> getRecordedLists() {
    return writer.transactions.stream()
        .filter(transaction -> transaction.outcome() == Outcome.OK)
        .flatMap(transaction -> transaction.microOperations().stream())
        .map(io.isoproof.history.MicroOperation.Read.class::cast)
        .collect(Collectors.toMap(read -> read.key(), read -> read.values()));
  }

  /**
   * Runs a workload, returns its first range, and expects the right digest without the eighth key.
   */
  private KeySelection.Older prepareDigest() throws InterruptedException {
    startWorkload(2, 5_000);
    runProbe();
    // The workload has written only the first keys of the range.
    InvocationCounts total = InvocationCounts.of(1_000_000);
    readKeys(0, new KeySelection.Older(total, List.of(FIRST_RANGE)));
    storedLists = getRecordedLists();
    assertThat(storedLists).hasSize(2_000);
    ListSum sum = new ListSum();
    storedLists.forEach(
        (key, values) -> {
          if (key != FIRST_KEY + 7) {
            sum.addList(key, new LongArrayList(values).toLongArray());
          }
        });
    expectedDigests =
        new ExpectedDigests(
            Map.of(0, 5L), List.of(sum.createDigest(FIRST_KEY, List.of(FIRST_KEY + 7))));
    return new KeySelection.Older(total, List.of(FIRST_RANGE));
  }

  private TaskResult runTask(LongFunction<WorkerRequest> request) throws InterruptedException {
    long taskId = ++lastTaskId;
    process.submitRequest(request.apply(taskId));
    waitUntil(() -> lastResult != null && lastResult.taskId() == taskId);
    return lastResult;
  }

  private void exitProcess() throws Exception {
    process.submitRequest(new WorkerRequest.Exit());
    process.awaitTermination();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void matchingRangeIsRecordedAsOneDigestAndItsExcludedKeys(boolean pinsReads) throws Exception {
    plugin.pinsReads = pinsReads;
    KeySelection.Older range = prepareDigest();

    ReadResult result = readKeys(1, range);

    assertThat(result.keyCount()).isEqualTo(2_000);
    assertThat(getRecordedLists()).containsOnlyKeys(FIRST_KEY + 7);
    RecordedTransaction transaction =
        writer.transactions.stream()
            .filter(recorded -> recorded.microOperations().isEmpty())
            .findAny()
            .orElseThrow();
    assertThat(transaction.node()).isEqualTo("n2");
    assertThat(writer.digests)
        .containsExactly(
            new DigestRecord(transaction.id(), Map.of(0, 5L), expectedDigests.digests().getFirst())
                .encodeJson());
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 2_000})
  void readsAreAsLargeAsTheClientAllows(int maxKeyCount) throws Exception {
    plugin.pinsReads = true;
    plugin.maxScanKeyCount = maxKeyCount;
    KeySelection.Older range = prepareDigest();
    AtomicInteger largestKeyCount = new AtomicInteger();
    plugin.interceptor =
        transaction ->
            largestKeyCount.accumulateAndGet(transaction.getOperations().size(), Math::max);

    ReadResult result = readKeys(1, range);

    assertThat(largestKeyCount).hasValue(Math.min(maxKeyCount, 1_999));
    assertThat(writer.digests).hasSize(1);
    assertThat(Histograms.decodeHistogram(result.timing().latencies()).getTotalCount())
        .isEqualTo(1 + Math.ceilDiv(1_999, maxKeyCount));
  }

  @ParameterizedTest
  @CsvSource({"-1, 1, 2", "0, 0, 1", "1, 0, 1"})
  void replyIsDecodedUnlessAnEqualOneHasMatched(
      int staleNodeIndex, int expectedKnownCount, int expectedDigestCount) throws Exception {
    plugin.pinsReads = true;
    KeySelection.Older range = prepareDigest();
    plugin.offersReplies = true;
    plugin.maxScanKeyCount = 2_000;
    plugin.staleNodeIndex = staleNodeIndex;
    writer.transactions.clear();
    plugin.interceptor =
        transaction -> {
          if (transaction.getNode().index() == 1 && transaction.getOperations().size() > 1) {
            // The excluded key and the range of the first node, and the excluded key of the second.
            waitUntil(() -> writer.transactions.size() >= 3);
          }
        };

    runTask(
        taskId ->
            new WorkerRequest.Read(
                taskId, List.of(new NodeRead(0, range), new NodeRead(1, range)), expectedDigests));

    assertThat(plugin.knownReplyCount).hasValue(expectedKnownCount);
    assertThat(writer.digests).hasSize(expectedDigestCount);
    assertThat(writer.transactions)
        .filteredOn(transaction -> transaction.microOperations().size() == 1_999)
        .extracting(RecordedTransaction::node)
        .isEqualTo(staleNodeIndex < 0 ? List.of() : List.of(NODES.get(staleNodeIndex).name()));
  }

  @Test
  void listThatIsWrongOnlyOnceIsRecorded() throws Exception {
    plugin.pinsReads = true;
    KeySelection.Older range = prepareDigest();
    plugin.onceCorruptKey.set(FIRST_KEY + 1_020);

    assertThat(readKeys(0, range).status()).isEqualTo(Status.ANSWERED);

    assertThat(writer.digests).isEmpty();
    assertThat(getRecordedLists()).hasSize(2_000).containsEntry(FIRST_KEY + 1_020, List.of(-1L));
    assertThat(writer.endedInvocations.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, writer.invocationCount.get()).boxed().toList());
  }

  @Test
  void listsAreRecordedIfTheNodeFailsWithinTheRange() throws Exception {
    KeySelection.Older range = prepareDigest();
    plugin.onceCorruptKey.set(FIRST_KEY + 3);
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().getLast().key() > FIRST_KEY + 1_000) {
            throw new ConnectException();
          }
        };

    ReadResult result = readKeys(0, range);

    assertThat(result.status()).isEqualTo(Status.UNANSWERED);
    assertThat(result.unreadRanges()).containsExactly(FIRST_RANGE);
    assertThat(writer.digests).isEmpty();
    assertThat(getRecordedLists()).hasSize(1_001).containsEntry(FIRST_KEY + 3, List.of(-1L));
  }

  @Test
  void rereadNamesTheNodeThatServedEachList() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    plugin.interceptor = transaction -> transaction.setNode(NODES.getLast());

    assertThat(readKeys(0, new KeySelection.Listed(List.of(0L))).servingNodeIndexes())
        .containsExactly(1);
  }

  @Test
  void rangeThatTwoNodesAnswerIsRecordedAsLists() throws Exception {
    plugin.pinsReads = true;
    KeySelection.Older range = prepareDigest();
    plugin.interceptor =
        transaction -> {
          if (transaction.getOperations().getFirst().key() > FIRST_KEY + 1_000) {
            transaction.setNode(NODES.getLast());
          }
        };

    ReadResult result = readKeys(0, range);

    assertThat(result.status()).isEqualTo(Status.ROUTED);
    assertThat(result.routedKeyCount()).isEqualTo(999);
    assertThat(writer.digests).isEmpty();
    assertThat(getRecordedLists()).isEqualTo(storedLists);
  }

  @Test
  void successorReadsAKeyThatRetiredJustBeforeItsStart() throws Exception {
    // Without other reads, each one is a retirement read.
    var options =
        new WorkloadOptions(
            List.of(
                FixedShape.createCustom(1, 4, 0, LIVE_KEY_COUNT, KeyDistribution.UNIFORM, 0, 4)),
            2,
            200);
    while (!new KeyLayout(options, WORKER_COUNT).hasRetired(FIRST_KEY, getInvocationCounts())) {
      writer.invocationCount.incrementAndGet();
    }
    Set<Long> readKeys = ConcurrentHashMap.newKeySet();
    plugin.interceptor =
        transaction ->
            transaction.getOperations().stream()
                .filter(MicroOperation.Read.class::isInstance)
                .forEach(read -> readKeys.add(read.key()));

    startWorkload(options, 1);

    waitUntil(() -> readKeys.contains(FIRST_KEY));
    assertThat(readKeys).contains(FIRST_KEY);
  }

  @Test
  void failedRetirementReadIsRepeated() throws Exception {
    Map<Long, Integer> readCounts = new ConcurrentHashMap<>();
    plugin.interceptor =
        transaction -> {
          for (MicroOperation operation : transaction.getOperations()) {
            if (operation instanceof MicroOperation.Read
                && readCounts.merge(operation.key(), 1, Integer::sum) == 1
                && operation.key() == FIRST_KEY) {
              throw new IOException("the first read of the first key fails");
            }
          }
        };
    // Without other reads, each one is a retirement read.
    startWorkload(
        new WorkloadOptions(
            List.of(
                FixedShape.createCustom(1, 4, 0, LIVE_KEY_COUNT, KeyDistribution.UNIFORM, 0, 4)),
            2,
            200),
        1);

    waitUntil(() -> readCounts.getOrDefault(FIRST_KEY, 0) >= 2);
    assertThat(readCounts.get(FIRST_KEY)).isGreaterThanOrEqualTo(2);
  }
}
