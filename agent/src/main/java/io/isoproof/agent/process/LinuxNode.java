package io.isoproof.agent.process;

import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.log.LogPaths;
import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.agent.monitor.ExitFile.Exit;
import io.isoproof.agent.monitor.ExitFile.Field;
import io.isoproof.agent.network.NodeProcess;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.volume.NodeVolume;
import io.isoproof.api.NodeCommand;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The incarnations of a database node, each under its own monitor. */
final class LinuxNode extends LinuxProcess implements NodeProcess {
  /** Follows a node's name in that of its {@link ExitFile}. */
  static final String EXIT_FILE_SUFFIX = ".exits";

  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxNode.class);

  private final ExitFile exitFile;
  private final DirectoryWipe wipe;
  private final PortOwners portOwners;
  private final LogFollower logFollower;
  private final @Nullable NodeVolume volume;
  private volatile @Nullable NodeTree tree;

  /** The monitor of the next launch, if it has been started in advance. */
  private @Nullable MonitorProcess nextMonitor;

  /** The launch of a service whose main process is not yet known. */
  private volatile @Nullable NodeTree startingTree;

  private volatile boolean startAborted;
  private volatile @Nullable String upgradedVersion;

  /** Null until this agent incarnation has asked the plugin for it. */
  private @Nullable List<String> stopCommand;

  LinuxNode(
      Context context,
      int port,
      LogFollower logFollower,
      NodeLogFiles logFiles,
      @Nullable NodeVolume volume)
      throws IOException {
    super(context);
    wipe =
        new DirectoryWipe(
            resolveDirectory(),
            context.recordFile().resolveSibling(name + ".wipe"),
            () -> listKeptFiles(logFiles));
    this.logFollower = logFollower;
    this.volume = volume;
    exitFile = new ExitFile(context.recordFile().resolveSibling(name + EXIT_FILE_SUFFIX));
    portOwners = new PortOwners(port);
    upgradedVersion = planner.getNodeVersions().readVersion(name).orElse(null);
    tree =
        findInstance()
            .map(
                stored ->
                    new NodeTree(Objects.requireNonNull(stored.monitor()), stored.tree(), exitFile))
            .orElse(null);
  }

  static String parseNodeName(String exitFileName) {
    return exitFileName.substring(0, exitFileName.length() - EXIT_FILE_SUFFIX.length());
  }

  /** Returns the launch in {@code file}, if its agent has died before it could store a record. */
  static Optional<NodeTree> findInterruptedStart(ExitFile file) {
    return NodeTree.readLaunch(file)
        .filter(launch -> launch.findMain().isEmpty())
        .filter(
            launch -> launch.readValue(Field.IS_SERVICE) != 0 || launch.findCommand().isPresent());
  }

  @Override
  NodeTree getProcesses() {
    return Objects.requireNonNull(tree);
  }

  /** It is not stored, because after a rename of the run a stored path may be another run's. */
  private Path resolveDirectory() {
    return planner.resolveNodeDirectory(name).path();
  }

  @Override
  public void prepareRestart() {
    try {
      nextMonitor = takeMonitor();
    } catch (IOException e) {
      LOGGER.warn("Cannot start the next monitor of {}: {}", name, e.toString());
    }
  }

  @Override
  public void cancelRestart() throws IOException {
    MonitorProcess monitor = nextMonitor;
    nextMonitor = null;
    if (monitor != null) {
      monitor.discardMonitor();
    }
  }

  private MonitorProcess takeMonitor() throws IOException {
    MonitorProcess monitor = nextMonitor;
    nextMonitor = null;
    return monitor != null && monitor.getTree().getMonitor().isRootAlive()
        ? monitor
        : new MonitorProcess(exitFile, logFile);
  }

  @Override
  public void launchProcess(StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException {
    MonitorProcess monitor = takeMonitor(); // It starts while the plugin prepares the node.
    NodePlan plan;
    try {
      if (volume != null) {
        volume.prepareStart(firstStart);
      }
      wipe.completeInterruptedErasure();
      plan = planner.planNode(name, firstStart);
    } catch (IOException | RuntimeException e) {
      monitor.discardMonitor();
      throw e;
    }
    NodeTree launch = monitor.getTree();
    long outputOffset = logFile.toFile().length();
    outputTail.setLaunchOffset(outputOffset);
    launch.initializeFile(plan.command() instanceof NodeCommand.Service, outputOffset);
    launch.writeValue(Field.STOP_SIGNAL_NUMBER, plan.stopSignal().getNumber());
    launch.writeValue(Field.IS_SUPERVISOR, plan.supervisor() ? 1 : 0);
    switch (plan.command()) {
      case NodeCommand.Foreground command ->
          publishLaunch(
              launch,
              monitor.startCommand(command.arguments(), command.environment(), resolveDirectory()),
              plan,
              outputOffset,
              onCreated);
      case NodeCommand.Service command -> {
        monitor.startCommand(command.startCommand(), Map.of(), resolveDirectory());
        publishLaunch(launch, awaitService(launch, command, plan), plan, outputOffset, onCreated);
        planner.refreshSenders();
      }
    }
  }

  private void publishLaunch(
      NodeTree launch, ProcessTree main, NodePlan plan, long outputOffset, Runnable onCreated) {
    stopCommand = getStopCommand(plan);
    boolean isService = plan.command() instanceof NodeCommand.Service;
    publishLaunch(
        launch,
        new ProcessInstance(
            main,
            launch.getMonitor(),
            plan.stopSignal(),
            isService,
            isService && launch.isDescendant(main.pid()),
            plan.supervisor(),
            outputOffset),
        onCreated);
  }

  private void publishLaunch(NodeTree launch, ProcessInstance instance, Runnable onCreated) {
    launch.setMain(instance.tree());
    tree = launch;
    publishInstance(instance, onCreated);
    launch.storeMain(instance.tree());
  }

  /** Does not ask the plugin for a plan, because its preparation may require a stopped node. */
  private void adoptForegroundLaunch(NodeTree launch, Runnable onCreated) throws IOException {
    publishLaunch(
        launch,
        new ProcessInstance(
            launch.findCommand().orElseThrow(() -> new IOException("its monitor was killed")),
            launch.getMonitor(),
            Signal.findByNumber(launch.readValue(Field.STOP_SIGNAL_NUMBER)).orElseThrow(),
            false,
            false,
            launch.readValue(Field.IS_SUPERVISOR) != 0,
            launch.readValue(Field.OUTPUT_OFFSET)),
        onCreated);
  }

  private static List<String> getStopCommand(NodePlan plan) {
    return plan.command() instanceof NodeCommand.Service service
        ? service.stopCommand()
        : List.of();
  }

  /** Returns the main process, or else stops whatever the start command has left. */
  private ProcessTree awaitService(NodeTree launch, NodeCommand.Service command, NodePlan plan)
      throws IOException {
    startAborted = false;
    startingTree = launch;
    try {
      launch.awaitCommand(logFile);
      // Until a daemon has rewritten its PID file, that has an ID which may have been reused.
      return new ProcessIdCommand(
              name, command.processIdCommand(), resolveDirectory(), planner::redactSecrets)
          .awaitMainProcess(
              launch, pid -> !isDaemon() || launch.isDescendant(pid) || portOwners.isOwner(pid));
    } catch (IOException e) {
      boolean isServerMissing =
          !startAborted
              && launch.hasStartedCommand()
              && !launch.isMonitorKilled()
              && !portOwners.mayHaveServer(launch);
      launch.kill();
      // A service manager may continue the start without the command.
      createStop(launch, plan.stopSignal(), isDaemon() ? List.of() : command.stopCommand(), false)
          .stopNode(getStopTimeout(), () -> {});
      launch.eraseFile();
      throw isServerMissing ? new ServerMissingException(e) : e;
    } finally {
      startingTree = null;
    }
  }

  /**
   * Returns whether the latest incarnation was a daemon. Once that is down, no manager can start
   * it, and a stop command could only signal an outdated process ID.
   */
  private boolean isDaemon() {
    return findInstance().filter(ProcessInstance::daemon).isPresent();
  }

  @Override
  public void abortStart() throws IOException {
    NodeTree launch = startingTree;
    if (launch != null && launch.findExit(launch.readValue(Field.COMMAND_PID)).isEmpty()) {
      LOGGER.warn("Killing the start command of {}", name);
      startAborted = true;
      launch.kill();
    }
  }

  @Override
  public boolean hasInterruptedStart() {
    return findInterruptedStart(exitFile).isPresent();
  }

  @Override
  public void completeInterruptedStart(Runnable onCreated) throws IOException {
    NodeTree launch = findInterruptedStart(exitFile).orElse(null);
    if (launch == null) {
      return;
    }
    try {
      if (launch.readValue(Field.IS_SERVICE) == 0) {
        adoptForegroundLaunch(launch, onCreated);
        return;
      }
      NodePlan plan = planner.planNode(name, false);
      if (!(plan.command() instanceof NodeCommand.Service command)) {
        throw new IOException("its plugin no longer runs it as a service");
      }
      long outputOffset = launch.readValue(Field.OUTPUT_OFFSET);
      outputTail.setLaunchOffset(outputOffset);
      publishLaunch(launch, awaitService(launch, command, plan), plan, outputOffset, onCreated);
    } catch (IOException e) {
      launch.kill();
      launch.eraseFile();
      throw e;
    }
  }

  @Override
  public MainProcessStatus checkMainProcess() {
    Path directory = Objects.requireNonNull(exitFile.path().getParent());
    return new MainProcessCheck(getProcesses(), getInstance(), portOwners, directory)
        .checkMainProcess();
  }

  @Override
  public void markReady() throws IOException {
    if (!hasRunDirectory()) {
      requireFilesOnVolume();
    }
    if (!hasRunDirectory() || isRebuildingData()) {
      syncVolume(); // Initialization commands and start scripts do not sync what they write.
    }
    resolveIdentityDirectory().assignToRun();
    wipe.markReady();
  }

  @Override
  public String eraseData() throws IOException {
    if (!hasRunDirectory()) {
      throw new IOException("its data was kept, because it has never been ready");
    }
    if (volume != null) {
      volume.restoreVolume();
    }
    if (wipe.eraseFiles() == 0) {
      throw new IOException("its directory has no data");
    }
    return "and its directory was emptied";
  }

  private List<Path> listKeptFiles(NodeLogFiles logFiles) throws IOException {
    List<Path> files = new ArrayList<>(List.of(resolveIdentityDirectory().resolveIdentityFile()));
    for (Path logFile : logFiles.askLogFiles(name)) {
      files.addAll(LogPaths.listAllFiles(logFile));
    }
    return files;
  }

  @Override
  public boolean isRebuildingData() {
    return wipe.isAwaitingReadiness();
  }

  @Override
  public boolean hasRunDirectory() {
    return resolveIdentityDirectory().belongsToRun() && (volume == null || volume.exists());
  }

  /** No fault on a volume may remove the identity file, so that is beside the image. */
  private NodeDirectory resolveIdentityDirectory() {
    NodeDirectory directory = planner.resolveNodeDirectory(name);
    return volume == null
        ? directory
        : new NodeDirectory(volume.getImageDirectory(), directory.runId());
  }

  @Override
  public NodeVolume getVolume() throws IOException {
    return volume == null ? super.getVolume() : volume;
  }

  @Override
  public void requireFilesOnVolume() throws IOException {
    Optional<String> problem =
        volume == null ? Optional.empty() : volume.findOutsideFile(getProcesses().findMembers());
    if (problem.isPresent()) {
      throw new RequestFailedException(
          RequestFailedException.Reason.INVALID_DECLARATION, problem.get());
    }
  }

  @Override
  public void syncVolume() throws IOException {
    if (volume != null) {
      volume.syncFiles();
    }
  }

  @Override
  public boolean hasFullVolume() {
    return volume != null && volume.isAlmostFull();
  }

  @Override
  public void readLogs() {
    logFollower.readNode(name);
  }

  @Override
  public void setCrashReportsIgnored(boolean ignored) {
    logFollower.setCrashPatternsIgnored(name, ignored);
  }

  @Override
  public int killProcess(Runnable onSignalled) throws IOException {
    try {
      if (volume != null) {
        volume.thawVolume();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot thaw the volume of {}: {}", name, e.getMessage());
    }
    return super.killProcess(onSignalled);
  }

  @Override
  public boolean isMonitorKilled() {
    return getProcesses().isMonitorKilled() && getProcesses().findMainExit().isEmpty();
  }

  @Override
  public boolean wasTerminatedByReboot() {
    return getProcesses().isEmpty()
        && getProcesses().findMainExit().isEmpty()
        && (!getInstance().service() || getInstance().tree().predatesBoot() || isMonitorKilled());
  }

  /** A missing code is final only once the monitor has no descendants, so those are killed. */
  @Override
  public OptionalInt awaitExitCode() throws IOException {
    if (getProcesses().findMainExit().isEmpty()) {
      getProcesses().kill();
    }
    return getProcesses().findMainExit().stream().mapToInt(Exit::code).findFirst();
  }

  @Override
  public StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested)
      throws IOException {
    try {
      if (volume != null) {
        volume.removeAnyImpairment(); // A stop is judged, so it gets a working disk.
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot repair the volume of {}: {}", name, e.getMessage());
    }
    ProcessInstance instance = getInstance();
    boolean isChildOfMonitor =
        instance
            .tree()
            .findRoot()
            .filter(main -> main.parentPid() == getProcesses().getMonitor().pid())
            .isPresent();
    return createStop(
            getProcesses(),
            instance.stopSignal(),
            isDaemon() && !isAlive() ? List.of() : resolveStopCommand(),
            !instance.service() || isChildOfMonitor)
        .stopNode(timeout, onExitRequested);
  }

  private NodeStop createStop(
      NodeTree launch, Signal stopSignal, List<String> command, boolean requiresExitCode) {
    return new NodeStop(launch, stopSignal, command, requiresExitCode, resolveDirectory(), logFile);
  }

  /** An agent that has adopted a service asks the plugin for its stop command again. */
  private List<String> resolveStopCommand() {
    if (stopCommand == null
        && getInstance().service()
        && getProcesses().readValue(Field.STOP_REQUEST_NANOS) == 0) {
      try {
        stopCommand = getStopCommand(planner.planNode(name, false));
      } catch (IOException e) {
        LOGGER.warn("{} gets a signal instead of its stop command: {}", name, e.getMessage());
      }
    }
    return Objects.requireNonNullElse(stopCommand, List.of());
  }

  @Override
  public void confirmServer() throws IOException {
    super.confirmServer();
    portOwners.confirmServer(getProcesses());
  }

  /** Returns a server, or the main process of a service that does not listen yet. */
  @Override
  public Optional<ProcessEntry> findSender() {
    if (findInstance().isEmpty() || !isAlive()) {
      return Optional.empty();
    }
    return portOwners.findServers(getProcesses()).stream()
        .findFirst()
        .or(() -> getInstance().tree().findRoot().filter(_ -> getInstance().service()));
  }

  @Override
  public List<ProcessEntry> listProcesses(List<ProcessEntry> table) throws IOException {
    if (findInstance().isEmpty() || !isAlive()) {
      return List.of();
    }
    confirmServer();
    return Stream.concat(
            portOwners.findServers(getProcesses()).stream(),
            getProcesses().findMembers(table).stream())
        .toList();
  }

  @Override
  public String applyClockOffset(long faultId, long offsetMillis) throws IOException {
    confirmServer();
    return getClockOffsets()
        .applyOffset(faultId, name, portOwners.findServers(getProcesses()), offsetMillis);
  }

  @Override
  public Optional<String> findRestartedServer() {
    return portOwners
        .findOutsideServer(getProcesses())
        .map(
            server ->
                "another program started %s again, as process %d".formatted(name, server.pid()));
  }

  @Override
  public Optional<String> findLostClockOffset() {
    return getClockOffsets()
        .findLostOffset(name, isAlive() ? portOwners.findServers(getProcesses()) : List.of());
  }

  @Override
  public void setUpgradedVersion(String version) throws IOException {
    planner.getNodeVersions().writeVersion(name, version);
    upgradedVersion = version;
  }

  @Override
  public Optional<String> findUpgradedVersion() {
    return Optional.ofNullable(upgradedVersion);
  }

  @Override
  public boolean hasPipes() {
    return false;
  }

  @Override
  public void writeMessage(Object message) throws IOException {
    throw new IOException(name + " is a node, which reads no messages");
  }
}
