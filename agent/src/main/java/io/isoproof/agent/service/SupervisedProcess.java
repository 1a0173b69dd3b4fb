package io.isoproof.agent.service;

import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of one named process across its incarnations and the agent's. Thread-safe: transitions
 * are synchronized, and reading the state never waits for one.
 */
final class SupervisedProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisedProcess.class);
  private static final Duration CLEAN_STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STARTUP_OBSERVATION = Duration.ofMillis(200);
  private static final Duration ORPHAN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(1);

  /** 128 plus the number of SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE or SIGSEGV. */
  private static final Set<Integer> PROGRAM_ERROR_EXIT_CODES = Set.of(132, 133, 134, 135, 136, 139);

  private final ProcessControl control;
  private final LongSupplier clockMillis;
  private volatile @Nullable ProcessRecord current;
  private volatile long lastLaunchMillis;

  SupervisedProcess(ProcessControl control, LongSupplier clockMillis) {
    this.control = control;
    this.clockMillis = clockMillis;
    lastLaunchMillis = clockMillis.getAsLong() - MIN_RESTART_INTERVAL.toMillis();
  }

  /**
   * Continues from the record of an earlier agent incarnation. A node that died together with that
   * agent, as in a power loss, has not failed by itself.
   */
  synchronized void adoptProcess(ProcessRecord recovered) throws IOException {
    current = recovered;
    if (recovered.request().role() == Role.NODE && hasExited(recovered)) {
      control.killProcess(() -> {});
      updateRecord(recovered.withState(State.STOPPED));
    }
  }

  ProcessControl getControl() {
    return control;
  }

  /** Returns the record, or empty until the first launch. */
  Optional<ProcessRecord> findRecord() {
    return Optional.ofNullable(current);
  }

  ProcessRecord getRecord() {
    return findRecord().orElseThrow();
  }

  synchronized void startProcess(StartProcess request) throws IOException {
    if (current != null) {
      detectExit();
      if (getRecord().expectsProcess() || getRecord().state() == State.DOWN) {
        return;
      }
    }
    launchProcess(
        findRecord()
            .map(previous -> previous.withRequest(request).withState(State.RUNNING))
            .orElseGet(() -> new ProcessRecord(request, State.RUNNING, List.of(), 0, null, null)));
  }

  private void launchProcess(ProcessRecord launched) throws IOException {
    lastLaunchMillis = clockMillis.getAsLong();
    control.launchProcess(launched.request(), current == null, () -> updateRecord(launched));
  }

  private long getMillisSinceLaunch() {
    return clockMillis.getAsLong() - lastLaunchMillis;
  }

  /** Changes the state even if the disk is full, because healing and sealing must go on. */
  private void updateRecord(ProcessRecord updated) {
    current = updated;
    try {
      control.writeRecord(updated);
    } catch (IOException e) {
      LOGGER.warn("Cannot write the record of {}: {}", updated.request().name(), e.toString());
    }
  }

  synchronized void stopProcess(Duration timeout) throws IOException {
    updateRecord(getRecord().withState(State.STOPPED));
    control.stopProcess(getRecord().request().role(), timeout, () -> {});
  }

  /**
   * Returns, without waiting for a transition, whether {@link #superviseProcess} has work to do.
   */
  boolean needsSupervision() {
    return hasExited(getRecord())
        || hasServerExited(getRecord())
        || isOverdueOrphan()
        || isRestartedByAgent(getRecord());
  }

  /** A worker or checker loses its pipes when the agent restarts, and must then exit. */
  private boolean isOverdueOrphan() {
    return getRecord().expectsProcess()
        && getRecord().usesPipes()
        && !control.hasPipes()
        && getMillisSinceLaunch() > ORPHAN_TIMEOUT.toMillis();
  }

  private boolean hasExited(ProcessRecord process) {
    return process.expectsProcess() && !control.isAlive();
  }

  private boolean hasServerExited(ProcessRecord process) {
    return process.state() == State.RUNNING && control.pollServerExit();
  }

  private static boolean isRestartedByAgent(ProcessRecord process) {
    return process.state() == State.EXITED && process.request().role() == Role.RECORDER;
  }

  /** Records an exit, and restarts a recorder. */
  synchronized void superviseProcess() throws IOException {
    if (isOverdueOrphan()) {
      control.killProcess(() -> {});
    }
    detectExit();
    if (isRestartedByAgent(getRecord())
        && getMillisSinceLaunch() >= MIN_RESTART_INTERVAL.toMillis()) {
      startProcess(getRecord().request());
    }
  }

  private void detectExit() throws IOException {
    ProcessRecord process = getRecord();
    if (!hasExited(process)) {
      // The wrapper is left running, because it may start the server again.
      if (hasServerExited(process)) {
        control.forgetServerExit();
        recordUnplannedExit(process, OptionalInt.empty());
      }
      return;
    }
    control.killProcess(() -> {});
    OptionalInt exitCode = control.awaitExitCode();
    if (process.usesPipes() && exitCode.orElse(-1) == 0) {
      updateRecord(process.withState(State.STOPPED));
    } else {
      recordUnplannedExit(process.withState(State.EXITED), exitCode);
    }
  }

  private void recordUnplannedExit(ProcessRecord process, OptionalInt exitCode) {
    String description = control.describeExit(exitCode);
    LOGGER.warn("{} {}", process.request().name(), description);
    updateRecord(process.withUnplannedExit(description, exitCode));
  }

  synchronized String applyCrash(long faultId, Runnable onSignalled) throws IOException {
    if (!enterFaultState(State.DOWN, faultId)) {
      return describeOverlap();
    }
    return "killed " + formatProcessCount(control.killProcess(onSignalled));
  }

  synchronized String applyCleanStop(long faultId, Runnable onExitRequested) throws IOException {
    if (!enterFaultState(State.DOWN, faultId)) {
      return describeOverlap();
    }
    if (!control.stopProcess(getRecord().request().role(), CLEAN_STOP_TIMEOUT, onExitRequested)) {
      return "killed, because it did not stop within " + CLEAN_STOP_TIMEOUT.toSeconds() + " s";
    }
    OptionalInt exitCode = control.awaitExitCode();
    if (!PROGRAM_ERROR_EXIT_CODES.contains(exitCode.orElse(0))) {
      return "stopped cleanly";
    }
    recordUnplannedExit(getRecord(), exitCode);
    return "crashed during its shutdown, with code " + exitCode.getAsInt();
  }

  synchronized String applyPause(long faultId) throws IOException {
    if (!enterFaultState(State.PAUSED, faultId)) {
      return describeOverlap();
    }
    return "suspended " + formatProcessCount(control.suspendProcess());
  }

  private static String formatProcessCount(int count) {
    return count + (count == 1 ? " process" : " processes");
  }

  private String describeOverlap() {
    return "stays in state "
        + getRecord().state()
        + " until faults "
        + getRecord().faultIds()
        + " have ended";
  }

  /** Adds a fault to the record, and returns false if other faults already have its effect. */
  private boolean enterFaultState(State state, long faultId) throws IOException {
    detectExit();
    ProcessRecord process = getRecord();
    if (!process.expectsProcess() && process.state() != State.DOWN) {
      throw new IOException("it is in state " + process.state());
    }
    if (process.state() == State.RUNNING) {
      control.confirmServer();
    }
    ProcessRecord updated = process.withFault(faultId, state);
    control.writeRecord(updated);
    current = updated;
    return updated.state() != process.state();
  }

  /**
   * Ends the pause or the downtime that {@code faultId} caused, unless another fault prolongs it.
   *
   * @param restart false if the run is ending, so that a process that is down stays stopped
   */
  synchronized String healFault(long faultId, boolean restart) throws IOException {
    ProcessRecord process = getRecord();
    if (!process.faultIds().contains(faultId)) {
      return "in state " + process.state() + ", and not held by this fault";
    }
    if (process.faultIds().size() > 1) {
      updateRecord(process.withoutFault(faultId));
      return describeOverlap();
    }
    if (process.state() == State.PAUSED) {
      control.resumeProcess();
      updateRecord(process.withState(State.RUNNING));
      return "resumed";
    }
    control.killProcess(
        () -> {}); // An agent that died during the fault may have left it half done.
    if (!restart || process.request().role() == Role.WORKER) {
      updateRecord(process.withState(restart ? State.EXITED : State.STOPPED));
      return restart ? "ready to be replaced" : "left stopped, because the run has ended";
    }
    launchProcess(process);
    if (control.awaitExit(STARTUP_OBSERVATION)) {
      recordUnplannedExit(getRecord(), control.awaitExitCode());
      throw new IOException("it was restarted but " + getRecord().lastExit());
    }
    updateRecord(getRecord().withState(State.RUNNING));
    return "running as process " + control.describeProcess(getRecord()).pid();
  }
}
