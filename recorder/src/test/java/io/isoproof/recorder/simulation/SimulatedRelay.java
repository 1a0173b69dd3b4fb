package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.relay.Relay;
import java.util.List;

/** A process that runs the real {@link Relay}. Its links lose, delay and duplicate frames. */
final class SimulatedRelay implements StateMachine {
  private static final long MAX_FORWARD_INTERVAL_MILLIS = 40;
  private static final long MAX_RESTART_DELAY_MILLIS = 2000;

  final SimulatedProcess process;
  private final Scheduler scheduler;
  private final PlantedDefect defect;
  private final List<Endpoint> recorders;
  private Relay relay;

  SimulatedRelay(Scheduler scheduler, SimulatedNetwork network, PlantedDefect defect) {
    this.scheduler = scheduler;
    this.defect = defect;
    process = network.addProcess(_ -> {});
    recorders = network.getRecorderEndpoints(process);
    startRelay();
  }

  /** Loses all queued messages. The relay may never return. */
  void crash() {
    if (process.isRunning()) {
      process.kill();
      if (scheduler.drawChance(0.8)) {
        scheduler.scheduleWithin(MAX_RESTART_DELAY_MILLIS, this::startRelay);
      }
    }
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    relay.onMessage(
        message, reply -> sender.send(defect.alterRelayReply((Message.RelayReply) reply)));
  }

  @Override
  public void onTick() {
    relay.onTick();
  }

  @Override
  public void flush() {
    relay.flush();
  }

  private void startRelay() {
    relay = new Relay(recorders, process.createEnvironment().timer());
    process.start(this);
    forwardPeriodically();
  }

  private void forwardPeriodically() {
    relay.forwardAppends();
    process.scheduleWithin(MAX_FORWARD_INTERVAL_MILLIS, this::forwardPeriodically);
  }
}
