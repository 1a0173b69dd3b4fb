package io.isoproof.agent.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.network.NodeProcess;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.api.NodeCommand;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The incarnations of one named process on this machine. */
final class LinuxProcess implements ProcessControl, NodeProcess {
  /** The part of a record file that locates the process. The rest is a {@link ProcessRecord}. */
  record StoredIncarnation(StartProcess request, Incarnation incarnation) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxProcess.class);
  private static final int RESERVED_RECORD_BYTES = 16_384;

  /** Follows a node's name in the file that identifies its start command while that runs. */
  static final String START_FILE_SUFFIX = ".start";

  private final LaunchPlanner planner;
  private final Path logFile;
  private final Consumer<String> lineConsumer;
  private final String name;
  private final Path recordFile;
  private final ClockOffsets clockOffsets;
  private final UsageSampler usageSampler;
  private final OutputTail outputTail;

  /** Null unless the process is a node. */
  private final @Nullable ServerLocator serverLocator;

  private final ServerWatcher serverWatcher = new ServerWatcher();

  private volatile @Nullable ChildProcess child;
  private volatile @Nullable Incarnation latestIncarnation;

  /** A service's start command, while that runs. */
  private volatile @Nullable ProcessTree runningStart;

  private volatile boolean startAborted;
  private volatile List<String> stopCommand = List.of();

  LinuxProcess(
      String name,
      LaunchPlanner planner,
      ClockOffsets clockOffsets,
      UsageSampler usageSampler,
      Path recordFile,
      Path logFile,
      Consumer<String> lineConsumer)
      throws IOException {
    this.name = name;
    this.planner = planner;
    this.clockOffsets = clockOffsets;
    this.usageSampler = usageSampler;
    this.recordFile = recordFile;
    this.logFile = logFile;
    this.lineConsumer = lineConsumer;
    outputTail = new OutputTail(logFile, planner);
    serverLocator = planner.findNode(name).map(node -> new ServerLocator(node.port())).orElse(null);
    if (Files.exists(recordFile)) {
      Incarnation stored = DurableFiles.readJson(recordFile, StoredIncarnation.class).incarnation();
      // After a rename of the run's directory, the stored path may belong to another run.
      latestIncarnation =
          stored.service()
              ? stored.withWorkingDirectory(planner.resolveNodeDirectory(name).path().toString())
              : stored;
    }
  }

  private Incarnation getIncarnation() {
    return Objects.requireNonNull(latestIncarnation);
  }

  private ProcessTree getTree() {
    return getIncarnation().tree();
  }

  @Override
  public void writeRecord(ProcessRecord record) throws IOException {
    ObjectNode fields = Json.MAPPER.valueToTree(record);
    DurableFiles.writeJson(recordFile, fields.putPOJO("incarnation", getIncarnation()));
    DurableFiles.reserveSpace(recordFile, RESERVED_RECORD_BYTES);
  }

  @Override
  public void launchProcess(StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException {
    Consumer<Incarnation> incarnationStore =
        incarnation -> {
          latestIncarnation = incarnation;
          onCreated.run();
          LOGGER.info("Started {} as process {}", name, incarnation.tree().pid());
        };
    Files.createDirectories(logFile.getParent());
    LaunchPlan plan = planner.planLaunch(request, firstStart);
    outputTail.skipExistingOutput();
    switch (plan.command()) {
      case NodeCommand.Foreground command -> launchForeground(command, plan, incarnationStore);
      case NodeCommand.Service command -> launchService(command, plan, incarnationStore);
    }
  }

  private void launchForeground(
      NodeCommand.Foreground command, LaunchPlan plan, Consumer<Incarnation> incarnationStore)
      throws IOException {
    Signal stopSignal = Signal.valueOf(command.stopSignal());
    Path exitCodeDirectory =
        planner.findNode(name).isPresent() ? recordFile.resolveSibling("exit-codes") : null;
    ChildProcess started =
        new ChildProcess(command, plan, logFile, exitCodeDirectory, lineConsumer);
    try {
      incarnationStore.accept(
          new Incarnation(
              started.getTree(),
              stopSignal,
              false,
              plan.workingDirectory().toString(),
              started.getExitWatcher()));
      started.releaseBarrier();
    } catch (IOException e) {
      started.closeInput();
      throw e;
    } finally {
      child = started;
    }
  }

  private void launchService(
      NodeCommand.Service command, LaunchPlan plan, Consumer<Incarnation> incarnationStore)
      throws IOException {
    try {
      ProcessTree tree =
          new ServiceStart(name, command, plan.workingDirectory(), planner::redactSecrets)
              .startService(
                  new UnrecordedService(recordFile, planner.formatNodeId(name)).computeMarker(),
                  logFile,
                  this::storeStartProcess);
      stopCommand = command.stopCommand();
      incarnationStore.accept(createServiceIncarnation(tree, plan));
    } catch (IOException e) {
      ProcessTree startProcess = runningStart;
      boolean isServerMissing =
          startProcess != null
              && !startAborted
              && serverLocator != null
              && !serverLocator.mayHaveServer(startProcess);
      cleanUpFailedStart(command, plan);
      throw isServerMissing ? new ServerMissingException(e) : e;
    } finally {
      runningStart = null;
      Files.deleteIfExists(resolveStartFile());
    }
    planner.refreshSenders();
  }

  private void cleanUpFailedStart(NodeCommand.Service command, LaunchPlan plan) throws IOException {
    try {
      if (startAborted) { // A service manager continues the start without the killed command.
        Commands.runWithLog(
            command.stopCommand(), plan.workingDirectory(), logFile, getStopTimeout());
      }
    } finally {
      ProcessTree startProcess = runningStart;
      if (startProcess != null) {
        startProcess.kill();
      }
    }
  }

  private static Incarnation createServiceIncarnation(ProcessTree tree, LaunchPlan plan) {
    return new Incarnation(tree, Signal.TERM, true, plan.workingDirectory().toString(), null);
  }

  private Path resolveStartFile() {
    return recordFile.resolveSibling(name + START_FILE_SUFFIX);
  }

  @Override
  public void abortStart() throws IOException {
    ProcessTree startProcess = runningStart;
    if (startProcess != null && startProcess.isRootAlive()) {
      LOGGER.warn("Killing the start command of {}", name);
      startAborted = true;
      startProcess.kill();
    }
  }

  private void storeStartProcess(ProcessTree startProcess) {
    startAborted = false;
    runningStart = startProcess;
    try {
      DurableFiles.writeJson(resolveStartFile(), startProcess);
    } catch (IOException e) {
      LOGGER.warn("Cannot record the start of {}: {}", name, e.toString()); // Healing must go on.
    }
  }

  @Override
  public boolean hasInterruptedStart() {
    return Files.exists(resolveStartFile());
  }

  @Override
  public void completeInterruptedStart(Runnable onCreated) throws IOException {
    ProcessTree startProcess = DurableFiles.readJson(resolveStartFile(), ProcessTree.class);
    try {
      if (!startProcess.predatesBoot() && (latestIncarnation == null || !isAlive())) {
        runningStart = startProcess;
        adoptService(startProcess);
        onCreated.run();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot complete the start of {}: {}", name, e.getMessage());
      startProcess.kill();
    } finally {
      runningStart = null;
    }
    Files.delete(resolveStartFile());
  }

  private void adoptService(ProcessTree startProcess) throws IOException {
    LaunchPlan plan = planner.planLaunch(new AgentRequest.StartNode(name), false);
    if (!(plan.command() instanceof NodeCommand.Service command)) {
      throw new IOException("its plugin no longer runs it as a service");
    }
    try {
      latestIncarnation =
          createServiceIncarnation(
              new ServiceStart(name, command, plan.workingDirectory(), planner::redactSecrets)
                  .adoptService(startProcess),
              plan);
    } catch (IOException e) {
      cleanUpFailedStart(command, plan);
      throw e;
    }
  }

  /** An agent that has adopted a service asks the plugin for its stop command again. */
  private List<String> resolveStopCommand() {
    if (getIncarnation().service() && stopCommand.isEmpty()) {
      try {
        if (planner.planLaunch(new AgentRequest.StartNode(name), false).command()
            instanceof NodeCommand.Service service) {
          stopCommand = service.stopCommand();
        }
      } catch (IOException e) {
        LOGGER.warn("{} gets a signal instead of its stop command: {}", name, e.getMessage());
      }
    }
    return stopCommand;
  }

  @Override
  public boolean isAlive() {
    return getTree().isRootAlive();
  }

  @Override
  public void markReady() throws IOException {
    int port =
        planner.findNode(name).orElseThrow(() -> new IOException(name + " is no node")).port();
    ListeningSockets sockets = serverWatcher.watchServers(getTree(), port);
    planner.resolveNodeDirectory(name).assignToRun();
    latestIncarnation = getIncarnation().withServerSockets(sockets);
  }

  @Override
  public boolean isPortClosed() {
    int port = planner.findNode(name).orElseThrow().port();
    // The socket table of a process that has exited reads as empty.
    return ListeningSockets.findTcpSockets(getTree().pid(), candidate -> candidate == port)
            .linkTargets()
            .isEmpty()
        && isAlive();
  }

  @Override
  public Supplier<ListenerState> watchListener() {
    return new ListenerWatcher(getTree(), planner.findNode(name).orElseThrow().port())::pollState;
  }

  @Override
  public boolean hasRunDirectory() {
    return planner.resolveNodeDirectory(name).belongsToRun();
  }

  @Override
  public boolean pollServerExit() {
    Incarnation incarnation = getIncarnation();
    ListeningSockets sockets = incarnation.serverSockets();
    return sockets != null && serverWatcher.pollExit(incarnation.tree(), sockets);
  }

  @Override
  public boolean hasDiedWithMachine() throws IOException {
    return getIncarnation().service() ? getTree().predatesBoot() : awaitExitCode().isEmpty();
  }

  @Override
  public boolean awaitExit(Duration timeout) throws IOException {
    return Polling.waitUntil(timeout, () -> !isAlive());
  }

  @Override
  public Optional<StopResult> continueStop(Duration timeout) throws IOException {
    return new CleanStop(name, getIncarnation(), List.of(), null, this::findServers, logFile)
        .continueStop(timeout);
  }

  /** Before Linux 6.15, the wrapper's code stands in also if the agent does not restart. */
  @Override
  public boolean needsServerExitCode() {
    ExitWatcher watcher = getIncarnation().exitWatcher();
    if (watcher == null || !ExitCodeReader.isSupportedByKernel()) {
      return false;
    }
    List<ProcessEntry> servers = StopProgress.readProgress(getIncarnation(), watcher).servers();
    return !servers.isEmpty() && !NodeProcesses.containsPid(servers, getTree().pid());
  }

  @Override
  public void confirmServer() throws IOException {
    getTree().signalRoot(Signal.NULL); // The first signal is slow, because it links kill(2).
    if (serverLocator != null) {
      serverLocator.confirmServer(getTree());
    }
  }

  private List<ProcessEntry> findServers() {
    return serverLocator == null ? List.of() : serverLocator.findServers(getTree());
  }

  /** Returns a server, or the main process of a service that does not listen yet. */
  @Override
  public Optional<ProcessEntry> findSender() {
    if (latestIncarnation == null || !isAlive()) {
      return Optional.empty();
    }
    return findServers().stream()
        .findFirst()
        .or(() -> ProcessEntry.find(getTree().pid()).filter(_ -> child == null));
  }

  @Override
  public List<ProcessEntry> listProcesses(List<ProcessEntry> table) throws IOException {
    if (latestIncarnation == null || !isAlive()) {
      return List.of();
    }
    confirmServer();
    return Stream.concat(findServers().stream(), getTree().findMembers(table).stream()).toList();
  }

  @Override
  public int killProcess(Runnable onSignalled) throws IOException {
    return getTree().kill(onSignalled);
  }

  @Override
  public int suspendProcess() throws IOException {
    return getTree().suspend();
  }

  @Override
  public void resumeProcess() throws IOException {
    getTree().resume();
  }

  @Override
  public String applyClockOffset(long faultId, long offsetMillis) throws IOException {
    confirmServer();
    return clockOffsets.applyOffset(faultId, name, findServers(), offsetMillis);
  }

  @Override
  public String removeClockOffset(long faultId) throws IOException {
    return clockOffsets.removeOffset(faultId, name);
  }

  @Override
  public String formatUndoCommand(ProcessFault fault) {
    return switch (fault) {
      case Fault.Crash _, Fault.Restart _ -> planner.formatHealCommand();
      case Fault.Pause _ ->
          getTree().findMembers().stream()
              .map(member -> Long.toString(member.pid()))
              .collect(Collectors.joining(" ", "kill -CONT ", ""));
      case Fault.ClockOffset _ -> clockOffsets.formatUndoCommand(name);
    };
  }

  @Override
  public ProcessStatus describeProcess(ProcessRecord record) {
    return usageSampler.describeProcess(outputTail.replacePlaceholders(record), getTree());
  }

  @Override
  public boolean hasPipes() {
    return child != null;
  }

  @Override
  public void writeMessage(Object message) throws IOException {
    ChildProcess current = child;
    if (current == null) {
      throw new IOException("The process lost its standard input when the agent restarted");
    }
    current.writeMessage(message);
  }

  @Override
  public Duration getStopTimeout() {
    return planner.getStopTimeout(name);
  }

  @Override
  public StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested)
      throws IOException {
    return new CleanStop(
            name, getIncarnation(), resolveStopCommand(), child, this::findServers, logFile)
        .stopProcess(role, timeout, onExitRequested);
  }

  @Override
  public OptionalInt awaitExitCode() throws IOException {
    ExitWatcher watcher = getIncarnation().exitWatcher();
    if (watcher != null) {
      return watcher.awaitExitCode();
    }
    ChildProcess current = child;
    return current == null ? OptionalInt.empty() : current.awaitExitCode();
  }

  @Override
  public String readLastOutput() {
    return outputTail.readText();
  }
}
