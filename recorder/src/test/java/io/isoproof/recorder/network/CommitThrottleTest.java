package io.isoproof.recorder.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommitThrottleTest implements StateMachine {
  private static final Message.Append APPEND = createAppend(List.of(new byte[1]));

  private final List<Long> sleepNanos = new ArrayList<>();
  private long nowNanos;
  private long commitNanos;
  private final CommitThrottle throttle =
      new CommitThrottle(this, Duration.ofNanos(100), () -> nowNanos, sleepNanos::add);

  @Override
  public void onMessage(Message message, Endpoint sender) {
    nowNanos += 10;
  }

  @Override
  public void onTick() {}

  @Override
  public void flush() {
    nowNanos += commitNanos;
  }

  @Test
  void sleepsOnceAfterACommitForTheRestOfTheInterval() {
    commitNanos = 30;
    throttle.onMessage(new Message.MergedAppends(List.of(APPEND)), _ -> {});
    throttle.onMessage(APPEND, _ -> {});
    throttle.flush();
    throttle.flush();

    assertThat(sleepNanos).containsExactly(50L);
  }

  @Test
  void doesNotSleepAfterASlowCommitOrWithoutABatch() {
    throttle.onMessage(createAppend(List.of()), _ -> {});
    throttle.onMessage(new Message.Fetch(0, StreamCounts.EMPTY), _ -> {});
    throttle.flush();
    commitNanos = 100;
    throttle.onMessage(APPEND, _ -> {});
    throttle.flush();

    assertThat(sleepNanos).isEmpty();
  }

  private static Message.Append createAppend(List<byte[]> batches) {
    return new Message.Append(
        CrashVector.createInitial(1), 0, 0, batches, 0, 0, InvocationCounts.ZERO, 0);
  }
}
