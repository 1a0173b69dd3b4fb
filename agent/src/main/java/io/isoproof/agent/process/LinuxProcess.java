package io.isoproof.agent.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.transport.Json;
import io.isoproof.transport.Protocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The record, the output and the signals of one named process on this machine. */
abstract sealed class LinuxProcess implements ProcessControl permits HarnessProcess, LinuxNode {
  /** The part of a record file that locates the process. The rest is a {@link ProcessRecord}. */
  record StoredInstance(StartProcess request, ProcessInstance incarnation) {}

  /** What a process is constructed from. */
  record Context(
      String name,
      LaunchPlanner planner,
      ClockOffsets clockOffsets,
      UsageSampler usageSampler,
      Path recordFile,
      Path logFile) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxProcess.class);
  private static final int RESERVED_RECORD_BYTES = 16_384;

  final String name;
  final LaunchPlanner planner;
  final Path logFile;
  final OutputTail outputTail;
  private final Context context;
  private volatile @Nullable ProcessInstance latestInstance;

  LinuxProcess(Context context) throws IOException {
    this.context = context;
    name = context.name();
    planner = context.planner();
    logFile = context.logFile();
    outputTail = new OutputTail(logFile, planner);
    if (Files.exists(context.recordFile())) {
      ProcessInstance stored =
          DurableFiles.readJson(context.recordFile(), StoredInstance.class).incarnation();
      outputTail.setLaunchOffset(stored.outputOffset());
      latestInstance = stored;
    }
  }

  /** Returns all processes of the latest incarnation. */
  abstract ProcessSet getProcesses();

  final ClockOffsets getClockOffsets() {
    return context.clockOffsets();
  }

  final Optional<ProcessInstance> findInstance() {
    return Optional.ofNullable(latestInstance);
  }

  final ProcessInstance getInstance() {
    return Objects.requireNonNull(latestInstance);
  }

  final void publishInstance(ProcessInstance instance, Runnable onCreated) {
    outputTail.setLaunchOffset(instance.outputOffset());
    latestInstance = instance;
    onCreated.run();
    LOGGER.info("Started {} as process {}", name, instance.tree().pid());
  }

  @Override
  public void writeRecord(ProcessRecord record) throws IOException {
    ObjectNode fields = Json.MAPPER.valueToTree(record);
    fields.put("protocolVersion", Protocol.VERSION).putPOJO("incarnation", getInstance());
    DurableFiles.writeJson(context.recordFile(), fields);
    DurableFiles.reserveSpace(context.recordFile(), RESERVED_RECORD_BYTES);
  }

  @Override
  public boolean isAlive() {
    return getInstance().tree().isRootAlive();
  }

  @Override
  public boolean awaitExit(Duration timeout) throws IOException {
    return Polling.waitUntil(timeout, () -> !isAlive());
  }

  @Override
  public void confirmServer() throws IOException {
    getInstance().tree().signalRoot(Signal.NULL); // The first signal is slow: it links kill(2).
  }

  @Override
  public int killProcess(Runnable onSignalled) throws IOException {
    return getProcesses().kill(onSignalled);
  }

  @Override
  public int suspendProcess() throws IOException {
    return getProcesses().suspend();
  }

  @Override
  public void resumeProcess() throws IOException {
    getProcesses().resume();
  }

  @Override
  public Optional<String> findResumedProcess() {
    return getProcesses().findMembers().stream()
        .filter(member -> !member.isSuspended())
        .findFirst()
        .map(member -> "process %d of %s was no longer suspended".formatted(member.pid(), name));
  }

  @Override
  public String removeClockOffset(long faultId) throws IOException {
    return getClockOffsets().removeOffset(faultId, name);
  }

  @Override
  public String formatClockResetCommand() {
    return getClockOffsets().formatUndoCommand(name);
  }

  @Override
  public String formatResumeCommand() {
    return getProcesses().findMembers().stream()
        .map(member -> Long.toString(member.pid()))
        .collect(Collectors.joining(" ", "kill -CONT ", ""));
  }

  @Override
  public String formatHealCommand() {
    return planner.formatHealCommand();
  }

  @Override
  public ProcessStatus describeProcess(ProcessRecord record) {
    return context
        .usageSampler()
        .describeProcess(
            outputTail.replacePlaceholders(record), getInstance().tree().pid(), getProcesses());
  }

  @Override
  public Duration getStopTimeout() {
    return planner.getStopTimeout(name);
  }

  @Override
  public String readLastOutput() {
    return outputTail.readText();
  }
}
