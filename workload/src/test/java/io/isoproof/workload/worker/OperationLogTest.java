package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.SweepKind;
import io.isoproof.recorder.RoundTrip;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OperationLogTest {
  private final FakeStreamWriter writer = new FakeStreamWriter();
  private final OperationLog log =
      new OperationLog(
          0,
          Duration.ofMillis(2),
          1,
          listener -> {
            writer.listener = listener;
            return writer;
          },
          _ -> {});

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void repliesCountTowardAMajorityAcrossPollsAndOnlyOnce() {
    log.onRoundTrip(new RoundTrip(1, 1, 0, 0, 0, 0));
    log.onRoundTrip(new RoundTrip(1, 1, 0, 0, 0, 0));
    assertThat(log.pollMajorityReply(2)).isFalse();

    log.onRoundTrip(new RoundTrip(2, 1, 0, 0, 0, 0));
    assertThat(log.pollMajorityReply(2)).isTrue();
    assertThat(log.pollMajorityReply(2)).isFalse();
  }

  @Test
  void requestedIntervalRaisesTheTimersUpToThatOfClockSamples() {
    log.onBatchInterval(Duration.ofMillis(1));
    assertThat(log.getFlushIntervalNanos()).isEqualTo(2_000_000);

    log.onBatchInterval(Duration.ofMillis(5));
    assertThat(log.getFlushIntervalNanos()).isEqualTo(5_000_000);

    log.onBatchInterval(Duration.ofSeconds(1));
    assertThat(log.getFlushIntervalNanos()).isEqualTo(11_000_000);
  }

  @Test
  void waitingWorkerSendsNoBatchWhileTheRecordersAskForAnInterval() throws InterruptedException {
    log.onBatchInterval(Duration.ofMillis(5));
    Invocation invocation =
        log.addInvocation(List.of(new MicroOperation.Append(1, 1)), SweepKind.NONE);
    Thread worker = Thread.startVirtualThread(() -> awaitRecorded(invocation));
    while (worker.isAlive() && worker.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(invocation.isSent()).isFalse();

    log.flushOperations();
    worker.join();
    assertThat(writer.invocationCount).hasValue(1);
  }

  private void awaitRecorded(Invocation invocation) {
    try {
      log.awaitRecorded(invocation);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
