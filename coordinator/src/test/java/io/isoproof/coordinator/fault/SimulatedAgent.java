package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultActuator;
import io.isoproof.agent.fault.FaultStateMachine;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.StaleEpochException;
import io.isoproof.agent.fault.UndoLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** A machine that runs the real {@link FaultStateMachine}, and can crash at each of its steps. */
final class SimulatedAgent implements UndoLog, FaultActuator {
  /** A request to the state machine. */
  interface Call {
    FaultStatus invoke(FaultStateMachine machine) throws IOException;
  }

  private static final class Crash extends Error {
    Crash() {
      super(null, null, false, false);
    }
  }

  private final SimulatedClock clock;
  private final SimulatedControlStreams controlStreams;
  private final PlantedDefect defect;
  private final List<Entry> disk = new ArrayList<>();
  private final Set<Long> appliedFaults = new TreeSet<>();
  private final Set<Long> presentFaults = new TreeSet<>();
  private FaultStateMachine machine;
  private boolean disabled;

  SimulatedAgent(
      SimulatedClock clock, SimulatedControlStreams controlStreams, PlantedDefect defect) {
    this.clock = clock;
    this.controlStreams = controlStreams;
    this.defect = defect;
    restartAgent();
    clock.scheduleRepeatedly(
        1_000,
        () ->
            serveCall(
                running -> {
                  running.expireLeases(Runnable::run);
                  return null;
                }));
  }

  /** Returns every fault that was ever in effect on the machine. */
  Set<Long> getAppliedFaults() {
    return appliedFaults;
  }

  Set<Long> getPresentFaults() {
    return presentFaults;
  }

  boolean isDisabled() {
    return disabled;
  }

  /** Ends the agent process for good. Its faults stay in effect. */
  void disableAgent() {
    disabled = true;
    machine = null;
  }

  void crashAgent() {
    machine = null;
    clock.scheduleEvent(clock.drawInteger(4_000), this::restartAgent);
  }

  private void restartAgent() {
    try {
      if (machine == null && !disabled) {
        machine =
            FaultStateMachine.recover(this, this, clock::getNowMillis, SimulatedAgent::mapInOrder);
        machine.healRecoveredFaults();
      }
    } catch (IOException | Crash _) {
      crashAgent();
    }
  }

  FaultEffects.Reply serveCall(Call call) {
    try {
      FaultStatus status = machine == null ? null : call.invoke(machine);
      return status == null
          ? FaultEffects.Reply.fromFailure("unreachable")
          : new FaultEffects.Reply(
              status.state(), status.detail(), status.undoCommand(), status.confirmationMillis());
    } catch (IOException | StaleEpochException e) {
      return FaultEffects.Reply.fromFailure(e.getMessage());
    } catch (Crash _) {
      crashAgent();
      return FaultEffects.Reply.fromFailure("connection closed");
    }
  }

  private void injectFailure() throws IOException {
    if (clock.drawFailure(0.02)) {
      throw new Crash();
    }
    if (clock.drawFailure(0.03)) {
      throw new IOException("injected failure");
    }
  }

  @Override
  public List<Entry> readEntries() {
    return defect == PlantedDefect.UNDO_LOG_NOT_SYNCED ? List.of() : List.copyOf(disk);
  }

  @Override
  public void appendEntry(Entry entry) throws IOException {
    injectFailure();
    disk.add(entry);
    injectFailure();
  }

  @Override
  public Effect applyFault(long faultId, Fault fault, long leaseMillis, Runnable onInjected)
      throws IOException {
    injectFailure();
    assertThat(controlStreams.isIntentDurable(faultId))
        .as("fault %d has a durable intent", faultId)
        .isTrue();
    assertThat(appliedFaults.add(faultId))
        .as("fault %d is applied for the first time", faultId)
        .isTrue();
    presentFaults.add(faultId);
    injectFailure();
    return new Effect("applied", null);
  }

  @Override
  public Optional<String> findLostEffect(long faultId, Fault fault) {
    return Optional.empty();
  }

  @Override
  public String undoFault(long faultId, Fault fault) throws IOException {
    injectFailure();
    presentFaults.remove(faultId);
    injectFailure();
    return "undone";
  }

  @Override
  public String formatUndoCommand(long faultId, Fault fault) {
    return "undo " + faultId;
  }

  private static <T, R> List<R> mapInOrder(List<T> inputs, Function<T, R> function) {
    return inputs.stream().map(function).toList();
  }
}
