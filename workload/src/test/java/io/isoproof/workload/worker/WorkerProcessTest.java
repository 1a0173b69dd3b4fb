package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.history.Outcome;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.history.digest.RangeSums;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.workload.KeyDistribution;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkerProcessTest {
  private static final int WORKER_COUNT = 4;
  private static final int LIVE_KEY_COUNT = 200;

  private final FakePlugin plugin = new FakePlugin();
  private final FakeStreamWriter writer = new FakeStreamWriter();
  private WorkerRequest.Start startRequest = new WorkerRequest.Start(0);
  private volatile WorkerStatus lastStatus;
  private volatile TaskResult lastResult;
  private WorkerProcess process;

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
  void interruptsAClientThatIgnoresItsTimeout() throws Exception {
    plugin.interceptor = _ -> new CountDownLatch(1).await();
    startWorkload(2, WORKER_COUNT);
    exitProcess();

    assertThat(writer.getCompletions())
        .extracting(Completion::outcome)
        .containsOnly(Outcome.INDETERMINATE);
  }

  @Test
  void keepsAppendingWhenKeysRetireFasterThanTransactionsRun() throws Exception {
    AtomicLong readOnlyCount = new AtomicLong();
    plugin.interceptor = transaction -> readOnlyCount.addAndGet(transaction.isReadOnly() ? 1 : 0);
    startWorkload(
        new WorkloadOptions(40, 40, 0, 200, KeyDistribution.UNIFORM, 0, 4, 0, 200), 2_000);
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

    TaskResult result = runSweep(writer.invocationCount.get());

    assertThat(release.getNumberOfDependents()).isEqualTo(1);
    assertThat(result.unreadNodes()).isEmpty();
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

    TaskResult result = runSweep(writer.invocationCount.get());

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
    assertThat(readCounts.values())
        .containsOnly(1, 2)
        .filteredOn(count -> count == 2)
        .hasSize(LIVE_KEY_COUNT);
    assertThat(result.keyCountsByNode().get(0) + result.keyCountsByNode().get(1))
        .isEqualTo(readCounts.size() + (long) LIVE_KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatRefusesReadsIsUnreadOnlyIfThePluginPinsReads(boolean pinsReads) throws Exception {
    plugin.pinsReads = pinsReads;
    startWorkload(2, 1_000);
    runProbe();
    plugin.interceptor =
        transaction -> {
          if (transaction.getNode().index() == 0) {
            throw new ConnectException();
          }
        };

    TaskResult result = runSweep(writer.invocationCount.get());

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
    assertThat(result.keyCountsByNode()).containsOnlyKeys(1);
    assertThat(result.unreadNodes()).isEqualTo(pinsReads ? List.of(0) : List.of());
  }

  @Test
  void rereadReportsOneNodesListAndConfirmationAppendsToIt() throws Exception {
    startWorkload(2, 1_000);
    runProbe();
    plugin.staleNodeIndex = 1;
    List<Long> keys = List.of(plugin.getKeysWithUnreadAppend().iterator().next());

    assertThat(runTask(2, new WorkerRequest.Reread(2, 1, keys)).listLengths()).containsExactly(0);
    int length = runTask(3, new WorkerRequest.Reread(3, 0, keys)).listLengths().getFirst();
    assertThat(length).isPositive();
    assertThat(runTask(4, new WorkerRequest.Confirm(4, keys)).listLengths())
        .containsExactly(length + 1);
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
    runSweep(0);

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
            1, 4, 0.1, LIVE_KEY_COUNT, KeyDistribution.UNIFORM, 0, 4, lookahead, 200),
        transactionCount);
  }

  private void startWorkload(WorkloadOptions options, int transactionCount)
      throws InterruptedException {
    Cluster cluster =
        new Cluster(
            "run",
            List.of(new Node(0, "n1", "127.0.0.1", 1), new Node(1, "n2", "127.0.0.1", 2)),
            Map.of("password", "s3cret"));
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

  private void runProbe() throws InterruptedException {
    runTask(1, new WorkerRequest.Probe(1));
  }

  private TaskResult runSweep(long recentTotal) throws InterruptedException {
    return runTask(
        2,
        new WorkerRequest.Sweep(
            2, 0, 1, writer.invocationCount.get(), recentTotal, List.of(0, 1), false, null));
  }

  private TaskResult runTask(long taskId, WorkerRequest request) throws InterruptedException {
    process.submitRequest(request);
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
  void digestsStandForExactlyThePinnedReadsOfOldDigestibleKeys(boolean pinsReads) throws Exception {
    plugin.pinsReads = pinsReads;
    startWorkload(2, 5_000);
    runProbe();
    Queue<MicroOperation> reads = new ConcurrentLinkedQueue<>();
    plugin.interceptor = transaction -> reads.addAll(transaction.getOperations());
    long total = writer.invocationCount.get();

    TaskResult result =
        runTask(
            2,
            new WorkerRequest.Sweep(
                2, 0, 1, total, total, List.of(0, 1), false, List.of(7L, 300L)));

    RangeSums expected = new RangeSums();
    reads.stream()
        .collect(Collectors.groupingBy(MicroOperation::key))
        .forEach(
            (key, keyReads) -> {
              if (pinsReads && keyReads.size() == 1 && key != 7 && key != 300) {
                long[] values = ((MicroOperation.Read) keyReads.getFirst()).getResult();
                expected.addList(key, values, values.length, 1);
              }
            });
    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
    assertThat(result.digests().size() > 1).isEqualTo(pinsReads);
    assertThat(
            expected.listMismatches(
                result.digests().stream()
                    .collect(Collectors.toMap(RangeDigest::range, digest -> digest))))
        .isEmpty();
  }

  @Test
  void failedRetirementReadIsRepeated() throws Exception {
    Map<Long, Integer> readCounts = new ConcurrentHashMap<>();
    plugin.interceptor =
        transaction -> {
          for (MicroOperation operation : transaction.getOperations()) {
            if (operation instanceof MicroOperation.Read
                && readCounts.merge(operation.key(), 1, Integer::sum) == 1
                && operation.key() == 0) {
              throw new IOException("the first read of key 0 fails");
            }
          }
        };
    // Without other reads, each one is a retirement read.
    startWorkload(
        new WorkloadOptions(1, 4, 0, LIVE_KEY_COUNT, KeyDistribution.UNIFORM, 0, 4, 2, 200), 1);

    waitUntil(() -> readCounts.getOrDefault(0L, 0) >= 2);
    assertThat(readCounts.get(0L)).isGreaterThanOrEqualTo(2);
  }
}
