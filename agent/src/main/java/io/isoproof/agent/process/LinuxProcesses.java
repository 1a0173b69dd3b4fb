package io.isoproof.agent.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.process.LinuxProcess.StoredInstance;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.api.Node;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.transport.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the processes of one run on this machine share. Thread-safe. */
public final class LinuxProcesses {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxProcesses.class);
  private static final String RECORD_DIRECTORY = "processes";

  private final RunDirectory runDirectory;
  private final Path stateDirectory;
  private final Network network;
  private final ClockOffsets clockOffsets;
  private final PendingRedactions pendingRedactions;
  private final NodeLogFiles logFiles;
  private final LogFollower logFollower;
  private final NodeVolumes volumes;
  private final PreparationCommands preparations;
  private final LaunchPlanner planner;
  private final UsageSampler usageSampler = new UsageSampler();

  public LinuxProcesses(AgentConfiguration configuration, PluginSettings settings, Network network)
      throws IOException {
    this.network = network;
    runDirectory = configuration.resolveRunDirectory(settings.getPublicAssignment().runId());
    stateDirectory = runDirectory.resolveAgentState(configuration.name());
    clockOffsets = new ClockOffsets(stateDirectory.resolve("clocks"));
    pendingRedactions =
        new PendingRedactions(
            stateDirectory.resolve(PendingRedactions.DIRECTORY),
            settings.getPublicAssignment().runId());
    logFiles =
        new NodeLogFiles(
            runDirectory, settings, pendingRedactions, new RedactedOutputs(stateDirectory));
    logFollower =
        new LogFollower(
            logFiles,
            stateDirectory.resolve("log-cursors"),
            settings.getPublicAssignment().logPatterns(),
            settings::getCrashLogPatterns);
    volumes = new NodeVolumes(configuration.name(), logFiles, logFollower);
    preparations = new PreparationCommands(runDirectory, stateDirectory.resolve("preparations"));
    NodePlanner nodePlanner =
        new NodePlanner(
            configuration, settings, network, clockOffsets, logFollower, logFiles, preparations);
    planner = new LaunchPlanner(configuration, settings, network, nodePlanner);
  }

  private List<ExitFile> listExitFiles() throws IOException {
    return DurableFiles.listDirectory(stateDirectory.resolve(RECORD_DIRECTORY)).stream()
        .filter(file -> file.toString().endsWith(LinuxNode.EXIT_FILE_SUFFIX))
        .map(ExitFile::new)
        .toList();
  }

  private static String parseNodeName(ExitFile file) {
    return LinuxNode.parseNodeName(String.valueOf(file.path().getFileName()));
  }

  public List<String> listInterruptedStarts() throws IOException {
    return listExitFiles().stream()
        .filter(file -> LinuxNode.findInterruptedStart(file).isPresent())
        .map(LinuxProcesses::parseNodeName)
        .toList();
  }

  public List<ProcessRecord> readRecords() throws IOException {
    return readRecordFiles(stateDirectory, ProcessRecord.class);
  }

  /**
   * Kills what earlier agent incarnations started without a record, and returns the names of the
   * nodes among it. A launch that the agent's death has interrupted is left to be adopted.
   */
  public Set<String> killUnrecordedProcesses() throws IOException {
    Set<ProcessTree> keptMonitors = new HashSet<>();
    for (StoredInstance stored : readRecordFiles(stateDirectory, StoredInstance.class)) {
      keptMonitors.add(stored.incarnation().monitor());
    }
    preparations.killEarlierCommands();
    Map<NodeTree, String> fileNames =
        MonitorProcess.findMonitors(stateDirectory.resolve(RECORD_DIRECTORY));
    for (ExitFile file : listExitFiles()) {
      LinuxNode.findInterruptedStart(file).ifPresent(start -> keptMonitors.add(start.getMonitor()));
      // An outside manager's service has no monitor any more.
      NodeTree.readLaunch(file)
          .ifPresent(launch -> fileNames.put(launch, String.valueOf(file.path().getFileName())));
    }
    Set<String> names = new HashSet<>();
    for (Map.Entry<NodeTree, String> entry : fileNames.entrySet()) {
      NodeTree launch = entry.getKey();
      if (keptMonitors.contains(launch.getMonitor())) {
        continue;
      }
      int killedCount = launch.kill();
      launch.eraseFile(); // A command that has started meanwhile must not be adopted.
      if (killedCount > 0) {
        String name = LinuxNode.parseNodeName(entry.getValue());
        LOGGER.warn("Killed the node {}, which is in no record", name);
        names.add(name);
      }
    }
    return names;
  }

  public void killInitializationDaemons() throws IOException {
    preparations.killDaemons();
  }

  private Path resolveRecordFile(String name) {
    return stateDirectory.resolve(RECORD_DIRECTORY, name + ".json");
  }

  public void abortInitializations() throws IOException {
    preparations.abortCommands();
  }

  /**
   * Returns the process ID of a running node of the agent whose state is in {@code stateDirectory}.
   */
  public static Optional<Long> findLiveNode(Path stateDirectory) throws IOException {
    return readRecordFiles(stateDirectory, StoredInstance.class).stream()
        .filter(stored -> stored.request().role() == Role.NODE)
        .map(stored -> stored.incarnation().tree())
        .filter(ProcessTree::isRootAlive)
        .map(ProcessTree::pid)
        .findFirst();
  }

  private static <T> List<T> readRecordFiles(Path stateDirectory, Class<T> type)
      throws IOException {
    List<T> records = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(stateDirectory.resolve(RECORD_DIRECTORY))) {
      if (file.toString().endsWith(".json")) {
        int version = DurableFiles.readJson(file, ObjectNode.class).path("protocolVersion").asInt();
        if (version != Protocol.VERSION) {
          throw new IOException(
              "Another release of Isoproof wrote %s. Run 'isoproof heal' with the release that started the run"
                  .formatted(file));
        }
        records.add(DurableFiles.readJson(file, type));
      }
    }
    return records;
  }

  public ProcessControl openProcess(String name, Consumer<String> lineConsumer) throws IOException {
    RunDirectory.checkName("name", name);
    var context =
        new LinuxProcess.Context(
            name,
            planner,
            clockOffsets,
            usageSampler,
            resolveRecordFile(name),
            runDirectory.resolveLog(name));
    Node node = planner.findNode(name).orElse(null);
    if (node == null) {
      return new HarnessProcess(context, lineConsumer);
    }
    LinuxNode process =
        new LinuxNode(
            context, node.port(), logFollower, logFiles, volumes.findVolume(name).orElse(null));
    network.registerNode(node, process);
    return process;
  }

  public ProcessStatus describeAgent() {
    return UsageSampler.describeAgent();
  }

  public LogFollower getLogFollower() {
    return logFollower;
  }

  public String formatHealCommand() {
    return planner.formatHealCommand();
  }

  public NodeVolumes getVolumes() {
    return volumes;
  }

  /** Copies each node's log files to the log directory, then optionally deletes its data. */
  public void archiveNodes(List<String> names, boolean deleteData) {
    logFollower.closeFiles();
    Set<String> allNames = new LinkedHashSet<>(names);
    try {
      allNames.addAll(pendingRedactions.listNodes()); // A failed first start has only logs.
    } catch (IOException e) {
      LOGGER.warn("Cannot list the nodes with secrets: {}", e.toString());
    }
    for (String name : allNames) {
      try {
        logFiles.copyLogFiles(name);
        if (deleteData && names.contains(name)) {
          volumes.deleteVolume(name);
          DurableFiles.deleteRecursively(runDirectory.resolveNode(name));
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot archive node {}: {}", name, e.toString());
      }
    }
    try {
      clockOffsets.deleteSharedMemory();
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the shared memory of libfaketime: {}", e.toString());
    }
  }

  /** Call it after {@link #archiveNodes}, once no node can write to its logs. */
  public void deleteSecretDigests() throws IOException {
    pendingRedactions.deleteEntries();
  }
}
