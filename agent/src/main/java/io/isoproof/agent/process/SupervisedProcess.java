package io.isoproof.agent.process;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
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

  private final ProcessControl control;
  private final Path recordFile;
  private volatile @Nullable ProcessRecord current;
  private volatile long lastLaunchNanos = System.nanoTime() - MIN_RESTART_INTERVAL.toNanos();

  SupervisedProcess(ProcessControl control, Path recordFile, @Nullable ProcessRecord recovered) {
    this.control = control;
    this.recordFile = recordFile;
    this.current = recovered;
  }

  /** Returns the record, or empty until the first launch. */
  Optional<ProcessRecord> findRecord() {
    return Optional.ofNullable(current);
  }

  ProcessRecord getRecord() {
    return findRecord().orElseThrow();
  }

  synchronized void start(StartProcess request) throws IOException {
    if (current != null) {
      detectExit();
      if (getRecord().expectsProcess() || getRecord().state() == State.DOWN) {
        return;
      }
    }
    launch(request, State.RUNNING, ProcessRecord.NO_FAULT);
  }

  private void launch(StartProcess request, State state, long faultId) throws IOException {
    int exitCount = findRecord().map(ProcessRecord::unplannedExitCount).orElse(0);
    String lastExit = findRecord().map(ProcessRecord::lastExit).orElse(null);
    lastLaunchNanos = System.nanoTime();
    control.launchProcess(
        request,
        current == null,
        incarnation ->
            updateRecord(
                new ProcessRecord(request, incarnation, state, faultId, exitCount, lastExit)));
    LOGGER.info("Started {} as process {}", request.name(), getRecord().tree().pid());
  }

  /** Changes the state even if the disk is full, because healing and sealing must go on. */
  private void updateRecord(ProcessRecord updated) {
    current = updated;
    try {
      DurableFiles.writeJson(recordFile, updated);
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", recordFile, e.toString());
    }
  }

  void writeMessage(Object message) throws IOException {
    control.writeMessage(message);
  }

  synchronized void stop(Duration timeout) throws IOException {
    updateRecord(getRecord().withState(State.STOPPED));
    control.stopProcess(getRecord(), timeout, () -> {});
  }

  /** Returns, without waiting for a transition, whether {@link #supervise} has work to do. */
  boolean needsSupervision() {
    return hasExited(getRecord()) || isOverdueOrphan() || isRestartedByAgent(getRecord());
  }

  /** A worker or checker loses its pipes when the agent restarts, and must then exit. */
  private boolean isOverdueOrphan() {
    return getRecord().expectsProcess()
        && getRecord().usesPipes()
        && !control.hasChild()
        && System.nanoTime() - lastLaunchNanos > ORPHAN_TIMEOUT.toNanos();
  }

  private static boolean hasExited(ProcessRecord process) {
    return process.expectsProcess() && !process.tree().isRootAlive();
  }

  private static boolean isRestartedByAgent(ProcessRecord process) {
    return process.state() == State.EXITED && process.request().role() == Role.RECORDER;
  }

  /** Records an exit, and restarts a recorder. */
  synchronized void supervise() throws IOException {
    if (isOverdueOrphan()) {
      getRecord().tree().kill();
    }
    detectExit();
    if (isRestartedByAgent(getRecord())
        && System.nanoTime() - lastLaunchNanos >= MIN_RESTART_INTERVAL.toNanos()) {
      start(getRecord().request());
    }
  }

  private void detectExit() throws IOException {
    ProcessRecord process = getRecord();
    if (!hasExited(process)) {
      return;
    }
    process.tree().kill();
    if (process.usesPipes() && control.awaitExitCode().orElse(-1) == 0) {
      updateRecord(process.withState(State.STOPPED));
    } else {
      String description = control.describeExit();
      LOGGER.warn("{} {}", process.request().name(), description);
      updateRecord(process.withUnplannedExit(description));
    }
  }

  synchronized String crash(long faultId, Runnable onSignalled) throws IOException {
    enterFaultState(State.DOWN, faultId);
    return "killed " + formatProcessCount(getRecord().tree().kill(onSignalled));
  }

  synchronized String shutDown(long faultId, Runnable onExitRequested) throws IOException {
    enterFaultState(State.DOWN, faultId);
    return control.stopProcess(getRecord(), CLEAN_STOP_TIMEOUT, onExitRequested)
        ? "stopped cleanly"
        : "killed, because it did not stop within " + CLEAN_STOP_TIMEOUT.toSeconds() + " s";
  }

  synchronized String pause(long faultId) throws IOException {
    enterFaultState(State.PAUSED, faultId);
    return "suspended " + formatProcessCount(getRecord().tree().suspend());
  }

  private static String formatProcessCount(int count) {
    return count + (count == 1 ? " process" : " processes");
  }

  private void enterFaultState(State state, long faultId) throws IOException {
    detectExit();
    ProcessRecord process = getRecord();
    if (!process.expectsProcess() || process.state() == state) {
      throw new IOException("it is already in state " + process.state());
    }
    ProcessRecord updated = process.withState(state, faultId);
    DurableFiles.writeJson(recordFile, updated);
    current = updated;
  }

  /**
   * Ends the pause or the downtime that {@code faultId} caused.
   *
   * @param restart false if the run is ending, so that a process that is down stays stopped
   */
  synchronized String heal(long faultId, boolean restart) throws IOException {
    ProcessRecord process = getRecord();
    if (process.faultId() != faultId) {
      return "in state " + process.state() + ", and not held by this fault";
    }
    if (process.state() == State.PAUSED) {
      process.tree().resume();
      updateRecord(process.withState(State.RUNNING));
      return "resumed";
    }
    process.tree().kill(); // An agent that died during the fault may have left it half done.
    if (!restart || process.request().role() == Role.WORKER) {
      updateRecord(process.withState(restart ? State.EXITED : State.STOPPED));
      return restart ? "ready to be replaced" : "left stopped, because the run has ended";
    }
    launch(process.request(), State.DOWN, faultId);
    if (Polling.waitUntil(STARTUP_OBSERVATION, () -> !getRecord().tree().isRootAlive())) {
      throw new IOException("it was restarted but " + control.describeExit());
    }
    updateRecord(getRecord().withState(State.RUNNING));
    return "running as process " + getRecord().tree().pid();
  }
}
