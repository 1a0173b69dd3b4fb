package io.isoproof.recorder.writer;

import static io.isoproof.recorder.protocol.Message.AppendResult.FENCED;
import static io.isoproof.recorder.protocol.Message.AppendResult.GAP;
import static io.isoproof.recorder.protocol.Message.AppendResult.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.TestEndpoint;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.FlowControl;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.TestVectors;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class QuorumWriterTest implements StreamWriter.Listener {
  private static final BufferLimits LIMITS = new BufferLimits(10_000, 50_000);

  private final List<TestEndpoint> recorders = TestEndpoint.createEndpoints(3);
  private final AtomicLong timerNanos = new AtomicLong();
  private final QuorumWriter writer =
      new QuorumWriter(
          0,
          recorders,
          LIMITS,
          new Environment(timerNanos::get, () -> 0, new SplittableRandom(0)),
          this);
  private CrashVector vector = TestVectors.createVector(1, 1, 1);
  private long acknowledgedCount;
  private FlowControl flowControl = new FlowControl(1, 0, 0);
  private Duration batchInterval = Duration.ZERO;
  private Reason failure;

  @Override
  public void onAcknowledged(long batchCount, InvocationCounts counts) {
    acknowledgedCount = batchCount;
  }

  @Override
  public void onFailed(RecordingException exception) {
    failure = exception.getReason();
  }

  @Override
  public void onBatchInterval(Duration interval) {
    batchInterval = interval;
  }

  @BeforeEach
  void reportEmptyStream() {
    receiveReply(0, STORED, 0);
    receiveReply(1, STORED, 0);
  }

  @Test
  void duplicatedReplyOfOneRecorderIsNoMajority() {
    appendBatch();
    receiveReply(0, STORED, 1);
    receiveReply(0, STORED, 1);
    assertThat(acknowledgedCount).isZero();

    receiveReply(2, STORED, 1);
    assertThat(acknowledgedCount).isOne();
  }

  @Test
  void replyOfAnEarlierIncarnationDoesNotCompleteAMajority() {
    appendBatch();
    receiveReply(0, STORED, 1);
    vector = TestVectors.createVector(2, 1, 1);
    receiveReply(1, STORED, 1);
    vector = TestVectors.createVector(1, 1, 1);
    receiveReply(0, STORED, 1);
    assertThat(acknowledgedCount).isZero();

    receiveReply(2, STORED, 1);
    assertThat(acknowledgedCount).isOne();
  }

  @Test
  void batchIntervalAppliesOnlyIfNoMajorityAcceptsAShorterOne() {
    flowControl = new FlowControl(1, 0, 5_000_000);
    receiveReply(2, STORED, 0);
    assertThat(batchInterval).isZero();

    receiveReply(1, STORED, 0);
    assertThat(batchInterval).hasMillis(5);
  }

  @Test
  void silentRecorderCostsBoundedMemoryAndTraffic() {
    for (int length = 1; length <= 1000; length++) {
      appendBatch();
      receiveReply(0, STORED, length);
      receiveReply(1, STORED, length);
    }

    assertThat(acknowledgedCount).isEqualTo(1000);
    assertThat(writer.getRetainedBytes()).isBetween(1L, (long) LIMITS.retainedBytes());
    assertThat(recorders.get(2).takeMessages(Append.class)).hasSize(10);

    receiveReply(2, STORED, 1000);
    assertThat(writer.getRetainedBytes()).isZero();
  }

  @Test
  void keepsUnacknowledgedBatchesBeyondTheLimits() {
    for (int i = 0; i < 1000; i++) {
      appendBatch();
    }
    receiveReply(0, STORED, 10);

    assertThat(writer.getRetainedBytes()).isGreaterThan(1_000_000);
  }

  @Test
  void retransmitsOnceForSeveralReportsOfOneGap() {
    appendBatch();
    appendBatch();
    appendBatch();
    recorders.get(0).takeMessages(Append.class);

    receiveReply(0, GAP, 0);
    receiveReply(0, GAP, 0);

    assertThat(recorders.get(0).takeMessages(Append.class))
        .extracting(append -> append.batches().size())
        .containsExactly(3);
  }

  @Test
  void fencedReplyIsNoVoteEvenIfTheRecorderHasTheBatch() {
    appendBatch();
    receiveReply(0, STORED, 1);
    receiveReply(1, FENCED, 1);

    assertThat(acknowledgedCount).isZero();
    assertThat(failure).isEqualTo(Reason.FENCED);
  }

  @Test
  void idleWriterProbesLessOftenAmongManyWriters() {
    assertThat(countProbesInTenSeconds()).isEqualTo(100);

    flowControl = new FlowControl(1000, 0, 0);
    receiveReply(0, STORED, 0);
    assertThat(countProbesInTenSeconds()).isEqualTo(9);
  }

  @Test
  void pauseOfOneRecorderDelaysOnlyItsOwnBatches() {
    flowControl = new FlowControl(1, 1000, 0);
    receiveReply(0, STORED, 0);
    appendBatch();
    assertThat(recorders.get(0).takeMessages(Append.class)).isEmpty();
    assertThat(recorders.get(1).takeMessages(Append.class)).hasSize(1);

    timerNanos.addAndGet(1000);
    appendBatch();

    assertThat(recorders.get(0).takeMessages(Append.class))
        .extracting(append -> append.batches().size())
        .containsExactly(2);
  }

  @Test
  void dropsARecordedBatchAfterFiveSecondsAndAnnouncesThat() {
    appendBatch();
    appendBatch();
    receiveReply(0, STORED, 1);
    receiveReply(1, STORED, 1);
    recorders.get(2).takeMessages(Append.class);

    timerNanos.addAndGet(Duration.ofMillis(5001).toNanos());
    receiveReply(0, STORED, 1);
    writer.onTick();

    assertThat(recorders.get(2).takeMessages(Append.class))
        .extracting(Append::firstRetainedSequence)
        .containsExactly(1L);
  }

  private int countProbesInTenSeconds() {
    for (int tick = 0; tick < 500; tick++) {
      timerNanos.addAndGet(Duration.ofMillis(20).toNanos());
      writer.onTick();
    }
    return recorders.get(0).takeMessages(Append.class).size();
  }

  private void appendBatch() {
    writer.append(new byte[1000], InvocationCounts.of(1));
    writer.flush();
  }

  private void receiveReply(int recorder, Message.AppendResult result, long length) {
    writer.onMessage(
        new Acknowledgement(
            recorder,
            vector,
            result,
            length,
            0,
            InvocationCounts.ZERO,
            flowControl,
            0,
            0,
            0,
            false),
        recorders.get(recorder));
    writer.flush();
  }
}
