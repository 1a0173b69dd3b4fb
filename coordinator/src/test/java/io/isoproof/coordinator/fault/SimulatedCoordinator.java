package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A coordinator that runs the real {@link FaultLog}. It goes on after it is fenced. */
final class SimulatedCoordinator implements NodelessFaultEffects {
  static final Duration HEAL_TIMEOUT = Duration.ofSeconds(5);
  private static final FaultSpecification PAUSE =
      new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.ALL);

  private final SimulatedClock clock;
  private final SimulatedControlStreams controlStreams;
  private final Map<String, SimulatedAgent> agents;
  private final PlantedDefect defect;
  private final int epoch;
  private final FaultLog faultLog;
  private FaultRecord plannedIntent;
  private int lastFaultId;
  private boolean running = true;

  SimulatedCoordinator(
      SimulatedClock clock,
      SimulatedControlStreams controlStreams,
      Map<String, SimulatedAgent> agents,
      PlantedDefect defect) {
    this.clock = clock;
    this.controlStreams = controlStreams;
    this.agents = agents;
    this.defect = defect;
    epoch = controlStreams.acquireEpoch();
    List<FaultRecord> faults = controlStreams.readLog().getLoggedFaults();
    controlStreams.appendRecord(
        epoch, new ControlRecord.CoordinatorStarted(0, epoch, "run", null, null, faults), () -> {});
    lastFaultId = faults.isEmpty() ? 0 : faults.getLast().id();
    faultLog = new FaultLog(this, new FaultLog.Timeouts(HEAL_TIMEOUT, HEAL_TIMEOUT), faults);
    clock.scheduleRepeatedly(200, whileRunning(faultLog::processTimers));
  }

  FaultLog getFaultLog() {
    return faultLog;
  }

  void crashCoordinator() {
    running = false;
  }

  /** Plans the next fault, or changes its agents if it is planned already. */
  void planRandomFault() {
    if (running) {
      List<String> targets =
          agents.keySet().stream().filter(_ -> clock.drawInteger(3) > 0).toList();
      plannedIntent = FaultRecord.createIntent(lastFaultId + 1, PAUSE, targets, 0);
      faultLog.planFault(plannedIntent);
    }
  }

  void startRandomFault() {
    if (running) {
      if (plannedIntent == null || plannedIntent.id() == lastFaultId || clock.drawInteger(4) == 0) {
        planRandomFault();
      }
      lastFaultId++;
      faultLog.startFault(plannedIntent, clock.getNowMillis(), 100L + clock.drawInteger(4_000));
    }
  }

  private Runnable whileRunning(Runnable action) {
    return () -> {
      if (running) {
        action.run();
      }
    };
  }

  @Override
  public long getClockMillis() {
    return clock.getNowMillis();
  }

  @Override
  public long getWallTimeMillis() {
    return clock.drawInteger(1_000_000);
  }

  @Override
  public void appendRecord(FaultRecord fault, Runnable onDurable) {
    controlStreams.appendRecord(epoch, fault, whileRunning(onDurable));
  }

  @Override
  public void withdrawIntent(int faultId) {
    controlStreams.appendRecord(epoch, new ControlRecord.IntentWithdrawn(0, faultId), () -> {});
  }

  @Override
  public void applyFault(
      String agent, FaultRecord fault, long leaseMillis, Consumer<Reply> onReply) {
    assertThat(controlStreams.isLatestDurableIntent(epoch, fault))
        .as("fault %d has a durable intent with its current targets", fault.id())
        .isTrue();
    sendCall(
        agent,
        machine ->
            machine.applyFault(
                epoch,
                fault.id(),
                new Fault.ProcessFault(FaultTypes.PAUSE, List.of()),
                leaseMillis),
        onReply);
  }

  @Override
  public void healFault(String agent, FaultRecord fault, Consumer<Reply> onReply) {
    boolean ignoresFailure = defect == PlantedDefect.FAILED_HEAL_COUNTED_AS_HEALED;
    sendCall(
        agent,
        machine -> machine.healFault(epoch, fault.id()),
        reply -> onReply.accept(ignoresFailure ? new Reply(FaultStatus.State.HEALED, "") : reply));
  }

  /** Delivers a request late, twice or never. A timeout can precede the delivery. */
  private void sendCall(String agent, SimulatedAgent.Call call, Consumer<Reply> onReply) {
    AtomicBoolean answered = new AtomicBoolean();
    Consumer<Reply> sendReply =
        reply ->
            clock.scheduleEvent(
                clock.drawDelayMillis(),
                whileRunning(
                    () -> {
                      if (!answered.getAndSet(true)) {
                        onReply.accept(reply);
                      }
                    }));
    boolean lost = clock.drawFailure(0.1);
    int copyCount = lost ? 0 : clock.drawFailure(0.1) ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      clock.scheduleEvent(
          clock.drawDelayMillis(), () -> sendReply.accept(agents.get(agent).serveCall(call)));
    }
    if (lost || clock.drawFailure(0.1)) {
      sendReply.accept(Reply.fromFailure("timeout"));
    }
  }
}
