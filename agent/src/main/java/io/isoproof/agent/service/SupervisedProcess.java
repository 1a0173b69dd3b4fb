package io.isoproof.agent.service;

import io.isoproof.agent.protocol.AgentRequest.StartNode;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessEvent.Kind;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl.MainProcessStatus;
import io.isoproof.agent.service.ProcessControl.ServerMissingException;
import io.isoproof.agent.service.ProcessControl.StopResult;
import io.isoproof.history.Texts;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state and the journal of one named process across its incarnations and the agent's.
 * Thread-safe: transitions are synchronized, and reading the state never waits for one.
 */
final class SupervisedProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisedProcess.class);
  private static final Duration STARTUP_OBSERVATION = Duration.ofMillis(200);
  private static final int KILLED_EXIT_CODE = 137;
  private static final Duration ORPHAN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(1);

  /** A machine's shutdown ends the monitors and signals the agent within this time. */
  private static final Duration SHUTDOWN_SIGNAL_DELAY = Duration.ofSeconds(1);

  private final String name;
  private final ProcessControl control;
  private final LongSupplier clockMillis;
  private final Runnable onEvent;
  private volatile @Nullable ProcessRecord current;
  private volatile long lastLaunchMillis;

  /** Whether the last write of the record failed. */
  private volatile boolean storedRecordIsStale;

  private long lastEventId = Long.MIN_VALUE;

  /** Whether the transitions describe what happened before this agent incarnation started. */
  private boolean adopting;

  /** Whether each transition must first complete a launch of an earlier agent incarnation. */
  private volatile boolean startInterrupted;

  /** Whether the main process of a node that has never been ready has left a daemon behind. */
  private boolean hasUndeclaredDaemon;

  /** When the supervision loop last found that the monitor had not been killed. */
  private volatile long monitorSeenMillis;

  /** Whether the agent is exiting on a signal, which may have ended the monitor too. */
  private volatile boolean agentExiting;

  /** {@code onEvent} is run after each new journal entry. */
  SupervisedProcess(
      String name, ProcessControl control, LongSupplier clockMillis, Runnable onEvent) {
    this.name = name;
    this.control = control;
    this.clockMillis = clockMillis;
    this.onEvent = onEvent;
    monitorSeenMillis = clockMillis.getAsLong();
    startInterrupted = control.hasInterruptedStart();
    lastLaunchMillis = clockMillis.getAsLong() - MIN_RESTART_INTERVAL.toMillis();
  }

  /**
   * Continues from the record of an earlier agent incarnation, and journals a node's end.
   *
   * @param wasKilled whether this agent has killed a later incarnation than the recorded one
   */
  synchronized void adoptProcess(ProcessRecord recovered, boolean wasKilled) throws IOException {
    current = recovered;
    control.setCrashReportsIgnored(!recovered.exitFaultIds().isEmpty());
    if (startInterrupted) {
      return;
    }
    if (wasKilled) {
      enterStoppedState("was killed by its agent, which could not write its record");
    } else if (recovered.describesNode() && hasExited(recovered)) {
      adopting = true;
      if (control.wasTerminatedByReboot()) {
        control.killProcess(() -> {});
        enterStoppedState("stopped together with its agent or its machine");
      } else {
        detectExit();
      }
      adopting = false;
    } else if (recovered.stopPending() && !control.isAlive() && control.wasTerminatedByReboot()) {
      updateRecord(recovered.withStopPending(false));
    }
  }

  synchronized void completeInterruptedStart() {
    if (!startInterrupted) {
      return;
    }
    try {
      control.completeInterruptedStart(
          () ->
              updateRecord(
                  findRecord()
                      .map(ProcessRecord::withNewIncarnation)
                      .orElseGet(() -> ProcessRecord.createFirst(new StartNode(name)))));
    } catch (ServerMissingException _) {
      recordMissingServer();
    } catch (IOException e) {
      LOGGER.error("Cannot complete the start of {}: {}", name, e.toString());
    } finally {
      startInterrupted = false;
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
    completeInterruptedStart();
    if (current != null) {
      detectExit();
      if (getRecord().expectsProcess() || getRecord().state() == State.DOWN) {
        return;
      }
    }
    if (hasUndeclaredDaemon) {
      throw new RequestFailedException(
          RequestFailedException.Reason.INVALID_DECLARATION,
          "start-command returned before the node was ready, and left processes running. Start the server in the foreground with exec, or set a pid-command that prints the server's process ID");
    }
    if (hasLostData(request)) {
      throw new RequestFailedException(
          RequestFailedException.Reason.DATA_LOST, "its directory is not this run's");
    }
    launchProcess(
        findRecord()
            .map(previous -> previous.withRequest(request).withState(State.RUNNING))
            .orElseGet(() -> ProcessRecord.createFirst(request)));
  }

  private boolean hasLostData(StartProcess request) {
    return request instanceof StartNode node
        && node.hasData()
        && (current == null || !control.hasRunDirectory());
  }

  private void launchProcess(ProcessRecord launched) throws IOException {
    lastLaunchMillis = clockMillis.getAsLong();
    try {
      control.launchProcess(
          launched.request(), current == null, () -> updateRecord(launched.withReadiness(false)));
    } catch (ServerMissingException e) {
      recordMissingServer();
      throw e;
    }
  }

  /** A service's first start has no record, and its failure is only the request's. */
  private void recordMissingServer() {
    findRecord().ifPresent(process -> recordExit(process, Kind.START_FAILED, OptionalInt.empty()));
  }

  private static boolean hasBeenReady(ProcessRecord process) {
    return process.request() instanceof StartNode node && node.hasData();
  }

  private long getMillisSinceLaunch() {
    return clockMillis.getAsLong() - lastLaunchMillis;
  }

  /** Journals that the node's incarnation {@code pid} is ready, unless that has ended. */
  synchronized void markReady(long pid) throws IOException {
    detectExit();
    ProcessRecord process = getRecord();
    if (process.state() != State.RUNNING || control.describeProcess(process).pid() != pid) {
      return;
    }
    MainProcessStatus status = control.checkMainProcess();
    if (status.violation() != null) {
      if (!hasBeenReady(process)) {
        throw new RequestFailedException(
            RequestFailedException.Reason.INVALID_DECLARATION, status.violation());
      }
      if (status.hasForeignServer()) {
        throw new IOException(status.violation()); // Another server has passed the check.
      }
      process =
          addEvent(process, Kind.STOP_UNOBSERVED, "was restarted, and then " + status.violation());
    }
    control.markReady();
    ProcessRecord ready = process.withReadiness(true).withRequest(new StartNode(name, true));
    updateRecord(addEvent(ready, Kind.READY, "is ready", null, "", status.limitation()));
  }

  /** The next write of the record omits the event. Until then, a restart reports it again. */
  synchronized void acknowledgeEvent(long eventId) {
    current = getRecord().withoutEvent(eventId);
  }

  private ProcessRecord addEvent(ProcessRecord process, Kind kind, String description) {
    return addEvent(process, kind, description, null, "", null);
  }

  private ProcessRecord addEvent(
      ProcessRecord process,
      Kind kind,
      String description,
      @Nullable Integer exitCode,
      String output,
      @Nullable String limitation) {
    if (kind != Kind.EXITED && !process.describesNode()) {
      return process;
    }
    lastEventId = Math.max(lastEventId + 1, clockMillis.getAsLong());
    String version =
        kind == Kind.READY || kind.isUnrequestedExit()
            ? control.findUpgradedVersion().orElse(null)
            : null;
    return process.withEvent(
        new ProcessEvent(
            lastEventId, !adopting, kind, description, exitCode, output, limitation, version));
  }

  /** Changes the state even if the disk is full, because healing and sealing must go on. */
  private void updateRecord(ProcessRecord updated) {
    publishRecord(updated);
    storeRecord();
  }

  private synchronized void storeRecord() {
    try {
      control.writeRecord(getRecord());
      storedRecordIsStale = false;
    } catch (IOException e) {
      if (!storedRecordIsStale) {
        LOGGER.warn(
            "Cannot write the record of {}: {}", getRecord().request().name(), e.toString());
      }
      storedRecordIsStale = true;
    }
  }

  /** Repeats a failed write of the record. Call it periodically. */
  void retryRecordWrite() {
    if (storedRecordIsStale) {
      storeRecord();
    }
  }

  private void publishRecord(ProcessRecord updated) {
    boolean hasNewEvent =
        updated.journal().size()
            > findRecord().map(previous -> previous.journal().size()).orElse(0);
    current = updated;
    if (hasNewEvent) {
      onEvent.run();
    }
  }

  private void enterStoppedState(String description) {
    updateRecord(addEvent(getRecord().withState(State.STOPPED), Kind.STOPPED, description));
  }

  /** A repeated call completes a node's stop that an error or the agent's restart interrupted. */
  synchronized void stopProcess(Duration timeout) throws IOException {
    if (getRecord().describesNode()) {
      detectExit();
    }
    control.cancelRestart();
    completeInterruptedStop(timeout);
    ProcessRecord process = getRecord();
    if (process.state() != State.STOPPED) {
      ProcessRecord stopping =
          process
              .withState(State.STOPPED)
              .withStopPending(process.expectsProcess() && process.describesNode());
      updateRecord(addEvent(stopping, Kind.STOPPED, "was stopped by its agent"));
    }
    StopResult result = control.stopProcess(process.request().role(), timeout, () -> {});
    if (getRecord().stopPending()) {
      recordStopResult(result, timeout);
    }
  }

  /** Records the result of a stop that an error or the agent's restart interrupted. */
  private void completeInterruptedStop(Duration timeout) throws IOException {
    if (getRecord().stopPending()) {
      recordStopResult(control.stopProcess(Role.NODE, timeout, () -> {}), timeout);
    }
  }

  /** Journals a failed stop, and describes any. Only the plugin's own timeout can be exceeded. */
  private String recordStopResult(StopResult result, Duration timeout) {
    ProcessRecord process = getRecord().withStopPending(false);
    String timeoutDescription =
        "was killed, because it did not stop within %s s".formatted(timeout.toMillis() / 1000.0);
    if (result.timedOut() && timeout.compareTo(control.getStopTimeout()) >= 0) {
      updateRecord(addEvent(process, Kind.STOP_TIMED_OUT, timeoutDescription));
      return timeoutDescription;
    }
    if (result.abnormalExitCode().isPresent()) {
      recordExit(process, Kind.STOP_FAILED, result.abnormalExitCode());
      return "crashed during its shutdown, with code " + result.abnormalExitCode().getAsInt();
    }
    if (result.unobserved() && !(agentExiting && control.isMonitorKilled())) {
      String description = "was asked to stop, and its server's exit code could not be read";
      updateRecord(addEvent(process, Kind.STOP_UNOBSERVED, description));
      return description;
    }
    updateRecord(process);
    return result.timedOut() ? timeoutDescription : "stopped cleanly";
  }

  /**
   * Returns, without waiting for a transition, whether {@link #superviseProcess} has work to do.
   */
  boolean needsSupervision() {
    if (startInterrupted) {
      return false;
    }
    if (hasLostMonitor(getRecord())) {
      return clockMillis.getAsLong() - monitorSeenMillis > SHUTDOWN_SIGNAL_DELAY.toMillis();
    }
    monitorSeenMillis = clockMillis.getAsLong();
    return hasExited(getRecord()) || isOverdueOrphan() || isRestartedByAgent(getRecord());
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

  /** Makes the loss of the monitor a part of the agent's exit, and so of an interruption. */
  void expectAgentExit() {
    agentExiting = true;
  }

  private boolean hasLostMonitor(ProcessRecord process) {
    return process.expectsProcess() && control.isMonitorKilled();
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
    completeInterruptedStart();
    ProcessRecord process = getRecord();
    if (hasLostMonitor(process) ? agentExiting : !hasExited(process)) {
      return;
    }
    int survivorCount = control.killProcess(() -> {});
    if (hasLostMonitor(process)) {
      ProcessRecord stopped =
          addEvent(process.withState(State.STOPPED), Kind.STOPPED, "was killed by its agent");
      updateRecord(
          addEvent(
              stopped, Kind.STOP_UNOBSERVED, "lost its monitor, which another process killed"));
      return;
    }
    OptionalInt exitCode = control.awaitExitCode();
    boolean hasSucceeded = exitCode.orElse(-1) == 0;
    if (process.usesPipes() && hasSucceeded) {
      updateRecord(process.withState(State.STOPPED));
      return;
    }
    if (!process.exitFaultIds().isEmpty()) {
      recordExit(
          process.withFault(process.exitFaultIds().getFirst(), State.DOWN), Kind.HELD, exitCode);
      return;
    }
    if (hasBeenReady(process) && control.hasFullVolume()) {
      ProcessRecord stopped =
          addEvent(process.withState(State.STOPPED), Kind.STOPPED, "filled its volume");
      updateRecord(
          addEvent(
              stopped,
              Kind.STOP_UNOBSERVED,
              "exited when its volume was full: raise database.volume-size"));
      return;
    }
    hasUndeclaredDaemon =
        process.describesNode() && !hasBeenReady(process) && hasSucceeded && survivorCount > 0;
    recordExit(process.withState(State.EXITED), classifyExit(process), exitCode);
  }

  private static Kind classifyExit(ProcessRecord process) {
    return process.describesNode() && !process.ready() ? Kind.START_FAILED : Kind.EXITED;
  }

  /** Returns the exit's description. */
  private String recordExit(ProcessRecord process, Kind kind, OptionalInt exitCode) {
    Integer code = exitCode.isPresent() ? exitCode.getAsInt() : null;
    String output = control.readLastOutput();
    String summary = code == null ? "exited" : "exited with code " + code;
    String description =
        summary
            + (output.isEmpty()
                ? ""
                : "; logs/%s.log ends with: %s"
                    .formatted(
                        process.request().name(),
                        Texts.takeSuffix(output, ProcessEvent.QUOTED_OUTPUT_LENGTH)));
    // A restarted agent may not have the secrets that are in the output.
    LOGGER.warn("{} {}", process.request().name(), summary);
    boolean isAllowed = process.state() == State.DOWN && !process.exitFaultIds().isEmpty();
    updateRecord(
        isAllowed
            ? addEvent(
                process,
                Kind.HELD,
                "is held by fault %d, during which it %s"
                    .formatted(process.exitFaultIds().getFirst(), description),
                code,
                output,
                null)
            : addEvent(process, kind, description, code, output, null));
    return description;
  }

  synchronized String applyCrash(long faultId, Runnable onSignalled) throws IOException {
    if (!enterFaultState(State.DOWN, faultId, false)) {
      return describeOverlap();
    }
    String description = "killed " + formatProcessCount(control.killProcess(onSignalled));
    control.prepareRestart();
    if (getRecord().describesNode()) {
      // Any other code shows that the node had exited by itself while the crash was being recorded.
      OptionalInt exitCode = control.awaitExitCode();
      if (exitCode.orElse(KILLED_EXIT_CODE) != KILLED_EXIT_CODE) {
        recordExit(getRecord(), classifyExit(getRecord()), exitCode);
      }
    }
    return description;
  }

  synchronized String applyCleanStop(long faultId, Runnable onExitRequested) throws IOException {
    if (!enterFaultState(State.DOWN, faultId, true)) {
      return describeOverlap();
    }
    Duration timeout = control.getStopTimeout();
    StopResult result = control.stopProcess(getRecord().request().role(), timeout, onExitRequested);
    control.prepareRestart();
    return recordStopResult(result, timeout);
  }

  synchronized String applyPause(long faultId) throws IOException {
    if (!enterFaultState(State.PAUSED, faultId, false)) {
      return describeOverlap();
    }
    return "suspended " + formatProcessCount(control.suspendProcess());
  }

  /** Fails unless {@code faultId} has kept the node down since its stop. */
  synchronized String eraseData(long faultId) throws IOException {
    if (getRecord().state() != State.DOWN
        || !getRecord().faultIds().contains(faultId)
        || control.isAlive()
        || control.findRestartedServer().isPresent()) {
      throw new IOException("its data was kept, because it did not stay down");
    }
    return control.eraseData();
  }

  /** Makes each exit until the heal of {@code faultId} an effect of that fault. */
  synchronized String allowExits(long faultId) throws IOException {
    ProcessRecord updated = requireFaultTarget().withExitsAllowed(faultId);
    control.readLogs();
    control.writeRecord(updated);
    publishRecord(updated);
    control.setCrashReportsIgnored(true);
    return "may exit";
  }

  /** Runs {@code transition}, unless the process has ended without a fault that holds it. */
  synchronized String runUnlessStopped(ProcessFaultContext.Transition transition)
      throws IOException {
    detectExit();
    return getRecord().expectsProcess() || getRecord().state() == State.DOWN
        ? transition.runTransition()
        : "in state " + getRecord().state();
  }

  private ProcessRecord requireFaultTarget() throws IOException {
    detectExit();
    ProcessRecord process = getRecord();
    if (!process.expectsProcess() && process.state() != State.DOWN) {
      throw new IOException("it is in state " + process.state());
    }
    return process;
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
  private boolean enterFaultState(State state, long faultId, boolean stopsCleanly)
      throws IOException {
    ProcessRecord process = requireFaultTarget();
    if (process.state() == State.RUNNING) {
      control.confirmServer();
    }
    ProcessRecord updated =
        addEvent(process.withFault(faultId, state), Kind.HELD, "is held by fault " + faultId);
    if (stopsCleanly && process.expectsProcess() && process.describesNode()) {
      updated = updated.withStopPending(true);
    }
    control.writeRecord(updated);
    publishRecord(updated);
    return updated.state() != process.state();
  }

  /** Heals the faults in the record that have ended, as no request will do that. */
  synchronized void releaseEndedFaults(LongPredicate isFaultOpen, boolean restart) {
    for (long faultId : getRecord().listFaultIds()) {
      try {
        if (!isFaultOpen.test(faultId)) {
          healFault(faultId, restart);
        }
      } catch (IOException e) {
        enterStoppedState("could not be released from fault " + faultId + ": " + e.getMessage());
      }
    }
  }

  /**
   * Ends the pause or the downtime that {@code faultId} caused, unless another fault prolongs it.
   *
   * @param restart false if the run is ending, so that a process that is down stays stopped
   */
  synchronized String healFault(long faultId, boolean restart) throws IOException {
    completeInterruptedStart();
    if (getRecord().faultIds().contains(faultId)) {
      completeInterruptedStop(control.getStopTimeout());
    }
    if (getRecord().exitFaultIds().contains(faultId)) {
      detectExit();
      ProcessRecord updated = getRecord().withoutExitsAllowed(faultId);
      control.readLogs();
      control.setCrashReportsIgnored(!updated.exitFaultIds().isEmpty());
      updateRecord(updated);
    }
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
      ProcessRecord resumed = process.withState(State.RUNNING);
      updateRecord(process.ready() ? addEvent(resumed, Kind.READY, "was resumed") : resumed);
      return "resumed";
    }
    // An agent that died during the fault may have left it half done.
    control.killProcess(() -> {});
    if (!restart || hasLostData(process.request())) {
      String description =
          "was left stopped, because "
              + (restart ? "its directory is not this run's" : "its agent ended the run");
      control.cancelRestart();
      enterStoppedState(description);
      return description;
    }
    if (process.request().role() == Role.WORKER) {
      updateRecord(process.withState(State.EXITED));
      return "ready to be replaced";
    }
    // The launch's record releases the process, so that a restarted agent keeps the incarnation.
    launchProcess(process.withState(State.RUNNING));
    if (control.awaitExit(STARTUP_OBSERVATION)) {
      ProcessRecord held = getRecord().withFault(faultId, State.DOWN);
      throw new IOException(
          "it was restarted but " + recordExit(held, classifyExit(held), control.awaitExitCode()));
    }
    return "running as process " + control.describeProcess(getRecord()).pid();
  }
}
