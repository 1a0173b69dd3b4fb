package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.transport.Json;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.workload.WorkerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The stored record and the latest incarnation of one named process on one machine. */
final class SimulatedProcessControl implements ProcessControl {
  static final String WRAPPER_VIOLATION =
      "its port is served by a child. Start the server with exec";
  static final String NO_EXIT_CODE = "has no exit code";

  private final SimulatedMachine machine;
  private final SimulatedRun run;
  private String upgradedVersion;
  private ProcessRecord storedRecord;
  private SimulatedProcess process;
  private Consumer<String> lineConsumer;
  private boolean isChild;

  /** The faults whose signal is in effect, whatever the stored record says by now. */
  private List<Long> signallingFaultIds = List.of();

  private final Set<Long> offsetFaultIds = new TreeSet<>();

  SimulatedProcessControl(SimulatedMachine machine, SimulatedRun run) {
    this.machine = machine;
    this.run = run;
  }

  void attachAgent(Consumer<String> newLineConsumer) {
    lineConsumer = newLineConsumer;
    isChild = false;
  }

  Optional<ProcessRecord> findRecord() {
    return Optional.ofNullable(storedRecord);
  }

  List<Long> listEffectiveFaultIds() {
    boolean down = storedRecord != null && storedRecord.state() == ProcessStatus.State.DOWN;
    List<Long> faultIds = new ArrayList<>(offsetFaultIds);
    if (isAlive() ? process.suspended : down) {
      faultIds.addAll(signallingFaultIds);
    }
    return faultIds;
  }

  @Override
  public void writeRecord(ProcessRecord record) {
    record.faultIds().stream()
        .filter(id -> !signallingFaultIds.contains(id))
        .forEach(id -> run.observer.observeEffect(id, machine));
    if (!record.faultIds().isEmpty()) {
      signallingFaultIds = record.faultIds();
    }
    storedRecord = record;
    runNodeHook();
  }

  private void runNodeHook() {
    if (process instanceof SimulatedNode) {
      machine.aroundAgentEffect.run();
    }
  }

  @Override
  public void launchProcess(
      AgentRequest.StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException {
    if (machine.refusesWork
        && (request instanceof AgentRequest.StartWorker
            || request instanceof AgentRequest.StartChecker)) {
      throw new IOException("Cannot allocate memory");
    }
    if (machine.nodePortInUse && request instanceof AgentRequest.StartNode) {
      throw new RequestFailedException(
          RequestFailedException.Reason.PORT_IN_USE, "the port is in use");
    }
    assertThat(isAlive()).as("%s is alive when it is started again", process).isFalse();
    SimulatedAgent parent = machine.getAgent();
    Consumer<Object> output =
        message -> {
          if (parent.isAlive()) {
            lineConsumer.accept(encodeJson(message));
          }
        };
    process =
        switch (request) {
          case AgentRequest.StartNode node ->
              run.getDatabase(node.name()).startNode(machine, node.name(), firstStart);
          case AgentRequest.StartRecorder recorder ->
              run.recorders.startRecorder(machine, recorder);
          case AgentRequest.StartWorker worker -> new SimulatedWorker(machine, run, worker, output);
          case AgentRequest.StartChecker _ -> new SimulatedChecker(machine, run, output);
        };
    if (process instanceof SimulatedNode node) {
      node.upgradedVersion = upgradedVersion;
    }
    isChild = true;
    onCreated.run();
  }

  private static String encodeJson(Object message) {
    try {
      return Json.MAPPER.writeValueAsString(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isAlive() {
    return process != null && process.isAlive();
  }

  @Override
  public boolean awaitExit(Duration timeout) {
    return !isAlive();
  }

  @Override
  public boolean hasPipes() {
    return isChild;
  }

  @Override
  public void writeMessage(Object message) throws IOException {
    if (!isChild || !isAlive()) {
      throw new IOException("Broken pipe");
    }
    if (message instanceof WorkerRequest.Start start) {
      run.observeWorkerStart(
          start.originClockMillis() - machine.getClockMillis() + run.simulator.getNowMillis());
      run.lastStartLagMillis = start.lagMillis();
    }
    process.receiveMessage(message);
  }

  @Override
  public void confirmServer() {}

  @Override
  public Duration getStopTimeout() {
    return Duration.ofSeconds(20);
  }

  @Override
  public StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) {
    boolean inTime = process.stopProcess(timeout);
    onExitRequested.run();
    runNodeHook();
    if (role == Role.NODE) {
      machine.beforeStopResult.run();
    }
    boolean abnormal =
        role == Role.NODE
            && inTime
            && !machine.hidesExitCodes
            && !Set.of(0, 143).contains(process.getExitCode());
    return new StopResult(
        !inTime, abnormal ? OptionalInt.of(process.getExitCode()) : OptionalInt.empty());
  }

  @Override
  public int killProcess(Runnable onSignalled) {
    int count = process.isAlive() ? 1 : 0;
    process.killProcess();
    onSignalled.run();
    return count;
  }

  @Override
  public int suspendProcess() {
    process.suspended = true;
    return 1;
  }

  @Override
  public void resumeProcess() throws IOException {
    if (machine.undoFails) {
      throw new IOException("it stays stopped");
    }
    process.suspended = false;
  }

  @Override
  public String applyClockOffset(long faultId, long offsetMillis) throws IOException {
    if (!isAlive()) {
      throw new IOException("no process listens on its port");
    }
    run.observer.observeEffect(faultId, machine);
    offsetFaultIds.add(faultId);
    return "the clock is shifted";
  }

  @Override
  public String removeClockOffset(long faultId) throws IOException {
    if (machine.undoFails && offsetFaultIds.contains(faultId)) {
      throw new IOException("the offset file is read-only");
    }
    offsetFaultIds.remove(faultId);
    return "no offset";
  }

  @Override
  public String formatHealCommand() {
    return "kill -CONT " + process.pid;
  }

  @Override
  public OptionalInt awaitExitCode() {
    return (process instanceof SimulatedNode ? !machine.hidesExitCodes : isChild)
        ? OptionalInt.of(process.getExitCode())
        : OptionalInt.empty();
  }

  @Override
  public MainProcessStatus checkMainProcess() {
    return ((SimulatedNode) process).isWrapped
        ? new MainProcessStatus(WRAPPER_VIOLATION, false, null)
        : new MainProcessStatus(null, false, machine.hidesExitCodes ? NO_EXIT_CODE : null);
  }

  SimulatedNode getNode() {
    return (SimulatedNode) process;
  }

  @Override
  public String eraseData() {
    getNode().database.membership.eraseData(getNode());
    return "and its directory was emptied";
  }

  @Override
  public void markReady() {}

  @Override
  public boolean isMonitorKilled() {
    return process instanceof SimulatedNode node && node.monitorKillMillis >= 0;
  }

  @Override
  public boolean hasRunDirectory() {
    return true; // A simulated disk loses the process records together with the data.
  }

  @Override
  public boolean wasTerminatedByReboot() {
    return process.lostPower;
  }

  @Override
  public String readLastOutput() {
    return process instanceof SimulatedNode node ? node.output : "";
  }

  @Override
  public ProcessStatus describeProcess(ProcessRecord record) {
    return record.createStatus(process.pid, process.getCpuMillis(), 0);
  }

  @Override
  public void setUpgradedVersion(String version) throws IOException {
    if (machine.diskFull) {
      throw new IOException("No space left on device");
    }
    upgradedVersion = version;
    runNodeHook();
  }

  @Override
  public Optional<String> findUpgradedVersion() {
    return Optional.ofNullable(upgradedVersion);
  }
}
