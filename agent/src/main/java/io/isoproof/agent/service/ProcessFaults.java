package io.isoproof.agent.service;

import static java.util.stream.Collectors.joining;

import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.fault.FaultActuator;
import io.isoproof.agent.fault.FaultActuator.Effect;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.service.ProcessFaultContext.Transition;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.PluginOption;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Applies and undoes process faults, on all local targets concurrently. Thread-safe. */
final class ProcessFaults {
  private interface Action {
    String run(SupervisedProcess process) throws Exception;
  }

  private record Outcome(boolean succeeded, String detail) {}

  /** A longer wait for a process is one for its stop or its start. */
  private static final long MAX_TOLERATED_WAIT_MILLIS = 1_000;

  private final Set<Long> endedFaultIds = ConcurrentHashMap.newKeySet();

  /** The targets on which each applied fault had its effect. */
  private final Map<Long, Queue<SupervisedProcess>> affectedByFaultId = new ConcurrentHashMap<>();

  private final ProcessSupervisor supervisor;
  private final AgentHost host;
  private final RunHost runHost;
  private volatile boolean restartsEnabled = true;
  private volatile boolean removalsAbandoned;

  ProcessFaults(AgentHost host, RunHost runHost, ProcessSupervisor supervisor) {
    this.supervisor = supervisor;
    this.host = host;
    this.runHost = runHost;
  }

  /** Makes later heals leave processes stopped, for a run that is ending. */
  void disableRestarts() {
    restartsEnabled = false;
  }

  /**
   * Lets the undo of a removal fail, for a run whose nodes never start again. It may need them, and
   * a stuck fault would keep this agent from serving further runs.
   */
  void abandonRemovals() {
    removalsAbandoned = true;
  }

  /** Makes a fault miss each target for whose stop or start it is still waiting. */
  void cancelQueuedFault(long faultId) {
    endedFaultIds.add(faultId);
  }

  /** Runs the code that finds and signals the targets, without an effect. Its first run is slow. */
  void prepareFault(ProcessFault fault) {
    runOnTargets(
        fault,
        process -> {
          process.getControl().confirmServer();
          return "prepared";
        });
  }

  /**
   * Returns the evidence for each target, and fails if no target was affected.
   *
   * @param onInjected is run for each target that was told to exit, before the wait for its exit
   */
  Effect applyFault(long faultId, ProcessFault fault, NodeFaultType type, Runnable onInjected)
      throws IOException {
    Queue<SupervisedProcess> affected = new ConcurrentLinkedQueue<>();
    affectedByFaultId.put(faultId, affected);
    List<Outcome> outcomes =
        runOnTargets(
            fault,
            process -> {
              String evidence = applyToProcess(faultId, fault, type, process, onInjected);
              affected.add(process);
              return evidence;
            });
    if (fault.processNames().contains(ProcessStatus.AGENT_PROCESS_NAME)) {
      runHost.killAgent(); // The agent's own supervisor restarts it.
    }
    if (outcomes.stream().noneMatch(Outcome::succeeded)) {
      throw new IOException(summarizeOutcomes(outcomes));
    }
    List<Outcome> misses =
        Stream.concat(
                outcomes.stream().filter(outcome -> !outcome.succeeded()),
                fault.processNames().stream()
                    .filter(name -> supervisor.findProcess(name).isEmpty())
                    .map(name -> new Outcome(false, name + ": it has not been started")))
            .toList();
    return new Effect(
        summarizeOutcomes(outcomes), misses.isEmpty() ? null : summarizeOutcomes(misses));
  }

  /** See {@link FaultActuator#resumeUpgrade}. A run that is ending stops no node for it. */
  boolean resumeUpgrade(long faultId, ProcessFault fault, NodeFaultType type) throws IOException {
    Optional<String> version = Optional.ofNullable(fault.parameters().get(PluginOption.VERSION));
    boolean isApplied =
        findTargets(fault).stream()
            .anyMatch(
                process ->
                    process.getRecord().faultIds().contains(faultId)
                        || process.getControl().findUpgradedVersion().equals(version));
    if (isApplied || !restartsEnabled) {
      return isApplied;
    }
    applyFault(faultId, fault, type, () -> {});
    return true;
  }

  private String applyToProcess(
      long faultId,
      ProcessFault fault,
      NodeFaultType type,
      SupervisedProcess process,
      Runnable onInjected)
      throws Exception {
    String evidence =
        type.applyFault(
            new ProcessFaultContext(
                runHost,
                faultId,
                fault,
                process,
                transition -> runUnlessEnded(faultId, process, transition),
                onInjected));
    if (type.getEffect().haltsTargets() && !process.getRecord().faultIds().contains(faultId)) {
      throw new IOException(
          "%s has the effect %s, but left the node running"
              .formatted(fault.kind(), type.getEffect()));
    }
    return evidence;
  }

  private String runUnlessEnded(long faultId, SupervisedProcess process, Transition transition)
      throws IOException {
    long startMillis = host.getClockMillis();
    synchronized (process) { // Each transition holds this lock.
      if (host.getClockMillis() - startMillis > MAX_TOLERATED_WAIT_MILLIS
          && endedFaultIds.contains(faultId)) {
        throw new IOException("it was stopping or starting until the fault had ended");
      }
      return transition.runTransition();
    }
  }

  /** Returns the context of the steps after the application. They leave a stopped process alone. */
  private FaultContext createUndoContext(
      long faultId, ProcessFault fault, SupervisedProcess process) {
    return new ProcessFaultContext(
        runHost, faultId, fault, process, process::runUnlessStopped, () -> {});
  }

  /** See {@link FaultActuator#findLostEffect}. */
  Optional<String> findLostEffect(long faultId, ProcessFault fault, NodeFaultType type) {
    return Stream.ofNullable(affectedByFaultId.get(faultId))
        .flatMap(Queue::stream)
        .flatMap(
            process ->
                ProcessFaultWatch.findRelease(faultId, type.getEffect(), process)
                    .or(() -> type.findLostEffect(createUndoContext(faultId, fault, process)))
                    .stream())
        .findFirst();
  }

  /** Returns the evidence for each target, and fails if any target may still be affected. */
  String undoFault(long faultId, ProcessFault fault, NodeFaultType type) throws IOException {
    affectedByFaultId.remove(faultId);
    List<Outcome> outcomes =
        runOnTargets(fault, process -> undoOnProcess(faultId, fault, type, process));
    if (!outcomes.stream().allMatch(Outcome::succeeded)) {
      throw new IOException(summarizeOutcomes(outcomes));
    }
    return summarizeOutcomes(outcomes);
  }

  private String undoOnProcess(
      long faultId, ProcessFault fault, NodeFaultType type, SupervisedProcess process)
      throws Exception {
    String evidence;
    try {
      evidence = type.undoFault(createUndoContext(faultId, fault, process));
    } catch (IOException e) {
      if (!removalsAbandoned || type.getEffect() != FaultEffect.REMOVES_NODE) {
        throw e;
      }
      evidence = "may be no member of the finished run's cluster";
    }
    // The heal of a fault that does not hold the process must not wait for its stop or its start.
    if (!type.getEffect().haltsTargets() && !process.getRecord().listFaultIds().contains(faultId)) {
      return evidence.isEmpty() ? "nothing remains" : evidence;
    }
    return (evidence.isEmpty() ? "" : evidence + ", ")
        + process.healFault(faultId, restartsEnabled);
  }

  /**
   * Completes interrupted starts, and releases the processes whose stored record lacks the heal of
   * a fault, as after a failed write.
   */
  void recoverProcesses(LongPredicate isFaultOpen) {
    var _ =
        host.mapConcurrently(
            supervisor.listOpenedProcesses(),
            process -> {
              process.completeInterruptedStart();
              if (process.findRecord().isPresent()) {
                process.releaseEndedFaults(isFaultOpen, restartsEnabled);
              }
              return process;
            });
  }

  String formatUndoCommand(long faultId, ProcessFault fault, Optional<NodeFaultType> type) {
    return findTargets(fault).stream()
        .map(
            process ->
                type.flatMap(
                        found ->
                            found.formatUndoCommand(createUndoContext(faultId, fault, process)))
                    .orElseGet(process.getControl()::formatHealCommand))
        .distinct()
        .collect(joining("; "));
  }

  private List<SupervisedProcess> findTargets(ProcessFault fault) {
    return fault.processNames().stream()
        .distinct()
        .flatMap(name -> supervisor.findProcess(name).stream())
        .toList();
  }

  private List<Outcome> runOnTargets(ProcessFault fault, Action action) {
    return host.mapConcurrently(findTargets(fault), process -> runAction(action, process));
  }

  private static Outcome runAction(Action action, SupervisedProcess process) {
    try {
      return new Outcome(true, getName(process) + ": " + action.run(process));
    } catch (IOException e) {
      return new Outcome(false, getName(process) + ": " + e.getMessage());
    } catch (Exception e) {
      return new Outcome(false, getName(process) + ": " + e);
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
