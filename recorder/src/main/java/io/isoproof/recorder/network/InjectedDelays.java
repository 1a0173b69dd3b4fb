package io.isoproof.recorder.network;

import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import java.time.Duration;

/** Applies the message delays of a {@link ClockFault}. */
record InjectedDelays(ProtocolLoop loop, ClockFault fault) {
  Endpoint delaySending(Endpoint endpoint) {
    Duration delay = Duration.ofMillis(fault.sendDelayMillis());
    return delay.isZero()
        ? endpoint
        : message -> loop.schedule(delay, () -> endpoint.send(message));
  }

  StateMachine delayReceiving(StateMachine machine) {
    Duration delay = Duration.ofMillis(fault.receiveDelayMillis());
    if (delay.isZero()) {
      return machine;
    }
    return new StateMachine() {
      @Override
      public void onMessage(Message message, Endpoint sender) {
        loop.schedule(delay, () -> machine.onMessage(message, sender));
      }

      @Override
      public void onTick() {
        machine.onTick();
      }

      @Override
      public void flush() {
        machine.flush();
      }
    };
  }
}
