package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.RecorderReplacedException;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.replica.ReplacedDiskSource;
import io.isoproof.recorder.storage.DamagedFileException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A network address at which one state machine at a time runs, with a timer that drifts. */
final class SimulatedProcess {
  private static final long MAX_TICK_INTERVAL_MILLIS = 100;

  final int id;
  private final Scheduler scheduler;
  private final Consumer<RuntimeException> onFailure;
  private StateMachine machine;
  private PlacementTracker placementTracker;
  private Supplier<List<Integer>> connectedRecorders;
  private boolean paused;
  private boolean flushScheduled;

  SimulatedProcess(int id, Scheduler scheduler, Consumer<RuntimeException> onFailure) {
    this.id = id;
    this.scheduler = scheduler;
    this.onFailure = onFailure;
  }

  Environment createEnvironment() {
    long offsetNanos = scheduler.random.nextLong();
    double rate = scheduler.random.nextDouble(0.5, 2);
    LongSupplier timer = () -> offsetNanos + (long) (rate * scheduler.getNanos());
    return new Environment(timer, scheduler::getNanos, scheduler.random.split());
  }

  void start(StateMachine startedMachine) {
    machine = startedMachine;
    flushScheduled = false;
    scheduleTick();
  }

  void setPlacementTracker(PlacementTracker tracker, Supplier<List<Integer>> connected) {
    placementTracker = tracker;
    connectedRecorders = connected;
  }

  PlacementTracker getPlacementTracker() {
    return placementTracker;
  }

  void kill() {
    machine = null;
  }

  boolean isRunning() {
    return machine != null;
  }

  boolean isListening() {
    return machine != null && !(machine instanceof ReplacedDiskSource);
  }

  void setPaused(boolean paused) {
    this.paused = paused;
  }

  /** Delivers to whichever incarnation runs now, even if the message was sent to an earlier one. */
  void deliver(Message message, Endpoint sender) {
    if (message instanceof Message.PlacementGossip gossip) {
      runEvent(machine, () -> placementTracker.onGossip(gossip, sender));
    } else {
      runEvent(machine, () -> machine.onMessage(message, sender));
    }
  }

  /** Runs {@code event} on this process's thread, unless the process is killed first. */
  void scheduleWithin(long maxMillis, Runnable event) {
    StateMachine owner = machine;
    scheduler.scheduleWithin(maxMillis, () -> runEvent(owner, event));
  }

  private void scheduleTick() {
    scheduleWithin(
        MAX_TICK_INTERVAL_MILLIS,
        () -> {
          scheduleTick();
          placementTracker.onTick(connectedRecorders.get());
          machine.onTick();
        });
  }

  private void runEvent(StateMachine owner, Runnable event) {
    if (owner == null || !owner.equals(machine)) {
      return;
    }
    if (paused) {
      scheduleWithin(200, event);
      return;
    }
    if (!flushScheduled) {
      flushScheduled = true;
      scheduleWithin(5, this::flushMachine);
    }
    try {
      event.run();
    } catch (SimulatedDisk.InterruptedOperation
        | DamagedFileException
        | RecorderReplacedException e) {
      onFailure.accept(e);
    }
  }

  private void flushMachine() {
    flushScheduled = false;
    machine.flush();
  }
}
