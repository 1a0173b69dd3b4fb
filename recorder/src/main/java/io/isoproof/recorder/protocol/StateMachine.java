package io.isoproof.recorder.protocol;

import java.time.Duration;

/** A participant in the protocol. One thread makes all calls. */
public interface StateMachine {
  /** The interval at which {@link #onTick} is expected. */
  Duration TICK_INTERVAL = Duration.ofMillis(20);

  void onMessage(Message message, Endpoint sender);

  /** Checks timeouts. */
  void onTick();

  /** Completes the work that was deferred so that it can be batched. Called after other events. */
  void flush();
}
