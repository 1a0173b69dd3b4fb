package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.history.Outcome;
import io.isoproof.history.batch.Completion;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.workload.KeyDistribution;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkloadOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkerProcessTest {
  private static final int WORKER_COUNT = 4;

  private final FakePlugin plugin = new FakePlugin();
  private final FakeStreamWriter writer = new FakeStreamWriter();
  private volatile List<Long> completedTaskIds = List.of();
  private WorkerProcess process;

  @AfterEach
  void closeProcess() {
    process.submitRequest(new WorkerRequest.Exit());
    process.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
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

  @Test
  void rereadPassesReachEveryNode() throws Exception {
    plugin.staleNodeIndex = 0;
    startWorkload(2, 3_000);
    runProbe();
    assertThat(plugin.getKeysWithUnreadAppend()).isNotEmpty();

    for (int passIndex = 0; passIndex < 2; passIndex++) {
      long taskId = 3L + passIndex;
      process.submitRequest(
          new WorkerRequest.Reread(
              taskId, List.copyOf(plugin.getKeysWithUnreadAppend()), passIndex));
      waitUntil(() -> completedTaskIds.contains(taskId));
    }

    assertThat(plugin.getKeysWithUnreadAppend()).isEmpty();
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
    runSweep();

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
        new WorkloadOptions(1, 4, 0.1, 200, KeyDistribution.UNIFORM, 0, 4, lookahead, 200),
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
            new WorkerParameters(0, 0, WORKER_COUNT, WORKER_COUNT, 0, 1, options, ClockFault.NONE));
    process =
        new WorkerProcess(
            configuration,
            plugin,
            (_, listener) -> {
              writer.listener = listener;
              return writer;
            },
            status -> completedTaskIds = status.completedTaskIds());
    process.submitRequest(new WorkerRequest.Start(0));
    waitUntil(() -> plugin.transactionCount.get() >= transactionCount);
  }

  private void runProbe() throws InterruptedException {
    process.submitRequest(new WorkerRequest.Probe(1));
    waitUntil(() -> completedTaskIds.contains(1L));
  }

  private void runSweep() throws InterruptedException {
    runProbe();
    process.submitRequest(new WorkerRequest.Sweep(2, 0, 1, writer.invocationCount.get()));
    waitUntil(() -> completedTaskIds.contains(2L));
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
}
