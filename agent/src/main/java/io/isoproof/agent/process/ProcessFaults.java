package io.isoproof.agent.process;

import static java.util.stream.Collectors.joining;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.ProcessStatus;
import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Applies and undoes process faults, on all local targets concurrently. Thread-safe. */
public final class ProcessFaults {
  private interface Action {
    String run(SupervisedProcess process) throws IOException;
  }

  private record Outcome(boolean succeeded, String detail) {}

  private final ProcessSupervisor supervisor;
  private final ClockOffsets clockOffsets;
  private volatile boolean restartsEnabled = true;

  public ProcessFaults(ProcessSupervisor supervisor) {

    this.supervisor = supervisor;
    this.clockOffsets = supervisor.getClockOffsets();
  }

  /** Makes later heals leave processes stopped, for a run that is ending. */
  public void disableRestarts() {
    restartsEnabled = false;
  }

  /** Runs the code that finds and signals the targets, without an effect. Its first run is slow. */
  public void prepareFault(ProcessFault fault) {
    runOnTargets(
        fault,
        process -> {
          process.getRecord().tree().signalRoot(Signal.NULL);
          return "prepared";
        });
  }

  /**
   * Returns the evidence for each target, and fails if no target was affected.
   *
   * @param onInjected is run for each target that was told to exit, before the wait for its exit
   */
  public String applyFault(long faultId, ProcessFault fault, Runnable onInjected)
      throws IOException {
    List<Outcome> outcomes =
        runOnTargets(fault, process -> applyToProcess(faultId, fault, process, onInjected));
    if (fault instanceof Fault.Crash
        && fault.processNames().contains(ProcessStatus.AGENT_PROCESS_NAME)) {
      Signal.KILL.sendTo(ProcessHandle.current().pid()); // The agent's own supervisor restarts it.
    }
    if (outcomes.stream().noneMatch(Outcome::succeeded)) {
      throw new IOException(summarizeOutcomes(outcomes));
    }
    return summarizeOutcomes(outcomes);
  }

  private String applyToProcess(
      long faultId, ProcessFault fault, SupervisedProcess process, Runnable onInjected)
      throws IOException {
    return switch (fault) {
      case Fault.Crash _ -> process.crash(faultId, onInjected);
      case Fault.Restart _ -> process.shutDown(faultId, onInjected);
      case Fault.Pause _ -> process.pause(faultId);
      case Fault.ClockOffset offset ->
          clockOffsets.applyOffset(
              faultId, getName(process), process.getRecord().tree(), offset.offsetMillis());
    };
  }

  /** Returns the evidence for each target, and fails if any target may still be affected. */
  public String undoFault(long faultId, ProcessFault fault) throws IOException {
    List<Outcome> outcomes =
        runOnTargets(
            fault,
            process ->
                fault instanceof Fault.ClockOffset
                    ? clockOffsets.removeOffset(faultId, getName(process))
                    : process.heal(faultId, restartsEnabled));
    if (!outcomes.stream().allMatch(Outcome::succeeded)) {
      throw new IOException(summarizeOutcomes(outcomes));
    }
    return summarizeOutcomes(outcomes);
  }

  public String formatUndoCommand(ProcessFault fault) {
    return findTargets(fault).stream()
        .map(process -> formatUndoCommand(fault, process))
        .collect(joining("; "));
  }

  private String formatUndoCommand(ProcessFault fault, SupervisedProcess process) {
    return switch (fault) {
      case Fault.Crash _, Fault.Restart _ ->
          "(" + process.getRecord().incarnation().displayedCommand() + " &)";
      case Fault.Pause _ ->
          process.getRecord().tree().findMembers().stream()
              .map(member -> Long.toString(member.pid()))
              .collect(joining(" ", "kill -CONT ", ""));
      case Fault.ClockOffset _ -> clockOffsets.formatUndoCommand(getName(process));
    };
  }

  private List<SupervisedProcess> findTargets(ProcessFault fault) {
    return fault.processNames().stream()
        .distinct()
        .flatMap(name -> supervisor.findProcess(name).stream())
        .toList();
  }

  private List<Outcome> runOnTargets(ProcessFault fault, Action action) {
    List<SupervisedProcess> targets = findTargets(fault);
    return targets.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, targets.size()), process -> runAction(action, process)))
        .toList();
  }

  private static Outcome runAction(Action action, SupervisedProcess process) {
    try {
      return new Outcome(true, getName(process) + ": " + action.run(process));
    } catch (IOException e) {
      return new Outcome(false, getName(process) + ": " + e.getMessage());
    }
  }

  private static String getName(SupervisedProcess process) {
    return process.getRecord().request().name();
  }

  private static String summarizeOutcomes(List<Outcome> outcomes) {
    return outcomes.isEmpty()
        ? "this agent supervises none of the targets"
        : outcomes.stream().map(Outcome::detail).collect(joining("; "));
  }
}
