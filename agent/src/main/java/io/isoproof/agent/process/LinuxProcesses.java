package io.isoproof.agent.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.log.LogFollower;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.transport.Protocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
  private final PluginSettings settings;
  private final Network network;
  private final ClockOffsets clockOffsets;
  private final PendingRedactions pendingRedactions;
  private final NodeLogFiles logFiles;
  private final LogFollower logFollower;
  private final PreparationCommands preparations;
  private final LaunchPlanner planner;
  private final UsageSampler usageSampler = new UsageSampler();

  public LinuxProcesses(AgentConfiguration configuration, PluginSettings settings, Network network)
      throws IOException {
    this.settings = settings;
    this.network = network;
    runDirectory = configuration.resolveRunDirectory(settings.getPublicAssignment().runId());
    stateDirectory = runDirectory.resolveAgentState(configuration.name());
    clockOffsets = new ClockOffsets(stateDirectory.resolve("clocks"));
    pendingRedactions =
        new PendingRedactions(
            stateDirectory.resolve("pending-redactions"), settings.getPublicAssignment().runId());
    logFiles =
        new NodeLogFiles(
            runDirectory, settings, pendingRedactions, new RedactedOutputs(stateDirectory));
    logFollower =
        new LogFollower(
            logFiles,
            stateDirectory.resolve("log-cursors"),
            settings.getPublicAssignment().logPatterns(),
            settings::getCrashLogPatterns);
    preparations = new PreparationCommands(runDirectory, stateDirectory.resolve("preparations"));
    NodePlanner nodePlanner =
        new NodePlanner(
            configuration, settings, network, clockOffsets, logFollower, logFiles, preparations);
    planner = new LaunchPlanner(configuration, settings, network, nodePlanner);
  }

  public List<String> listInterruptedStarts() throws IOException {
    return DurableFiles.listDirectory(stateDirectory.resolve(RECORD_DIRECTORY)).stream()
        .map(file -> file.getFileName().toString())
        .filter(fileName -> fileName.endsWith(LinuxProcess.START_FILE_SUFFIX))
        .map(fileName -> fileName.substring(0, fileName.lastIndexOf('.')))
        .toList();
  }

  public List<ProcessRecord> readRecords() throws IOException {
    List<ProcessRecord> records = new ArrayList<>();
    for (ObjectNode fields : readRecordFiles(stateDirectory, ObjectNode.class)) {
      records.add(
          ProcessRecordUpgrade.parseRecord(
              fields, settings.getPublicAssignment().recorderAddresses()));
    }
    return records;
  }

  /**
   * Kills what earlier agent incarnations started without a record, and returns the names of the
   * nodes among it. Also kills the recorders of other releases.
   */
  public Set<String> killUnrecordedProcesses() throws IOException {
    preparations.killEarlierCommands();
    killIncompatibleRecorders();
    Set<String> names = killUnrecordedServices();
    Path codeDirectory = stateDirectory.resolve(RECORD_DIRECTORY, "exit-codes");
    if (!Files.exists(codeDirectory)) {
      return names;
    }
    List<String> recordedMarkers =
        readRecordFiles(stateDirectory, LinuxProcess.StoredIncarnation.class).stream()
            .map(stored -> stored.incarnation().tree().marker())
            .toList();
    for (var watched : ExitWatcher.findWatchedTrees(codeDirectory).entrySet()) {
      if (!recordedMarkers.contains(watched.getValue().marker())
          && isNodeDirectory(watched.getKey())) {
        LOGGER.warn("Killing the node in {}, which is in no record", watched.getKey());
        watched.getValue().kill();
        names.add(String.valueOf(watched.getKey().getFileName()));
      }
    }
    return names;
  }

  /** They would refuse every connection. Their restarts continue from their directories. */
  private void killIncompatibleRecorders() throws IOException {
    for (var stored : readRecordFiles(stateDirectory, LinuxProcess.StoredIncarnation.class)) {
      Incarnation incarnation = stored.incarnation();
      if (stored.request().role() == Role.RECORDER
          && incarnation.protocolVersion() != Protocol.VERSION
          && incarnation.tree().isRootAlive()) {
        LOGGER.warn(
            "Killing the recorder {}, which another Isoproof version has started",
            stored.request().name());
        incarnation.tree().kill();
      }
    }
  }

  /** A watcher's arguments keep a renamed run's former path, but its working directory moves. */
  private boolean isNodeDirectory(Path directory) throws IOException {
    Path expected = runDirectory.resolveNode(String.valueOf(directory.getFileName()));
    return Files.exists(directory)
        && Files.exists(expected)
        && Files.isSameFile(directory, expected);
  }

  private Set<String> killUnrecordedServices() throws IOException {
    Set<String> names = new HashSet<>();
    List<String> interruptedStarts = listInterruptedStarts();
    for (Path directory :
        DurableFiles.listDirectory(runDirectory.root().resolve(RunDirectory.NODES))) {
      String name = String.valueOf(directory.getFileName());
      if (!interruptedStarts.contains(name)
          && new UnrecordedService(resolveRecordFile(name), planner.formatNodeId(name))
              .killProcesses()) {
        LOGGER.warn("Killed the service {}, which is in no record", name);
        names.add(name);
      }
    }
    return names;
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
    return readRecordFiles(stateDirectory, LinuxProcess.StoredIncarnation.class).stream()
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
        records.add(DurableFiles.readJson(file, type));
      }
    }
    return records;
  }

  public ProcessControl openProcess(String name, Consumer<String> lineConsumer) throws IOException {
    RunDirectory.checkName("name", name);
    LinuxProcess process = createProcess(name, lineConsumer);
    planner.findNode(name).ifPresent(node -> network.registerNode(node, process));
    return process;
  }

  private LinuxProcess createProcess(String name, Consumer<String> lineConsumer)
      throws IOException {
    return new LinuxProcess(
        name,
        planner,
        clockOffsets,
        usageSampler,
        resolveRecordFile(name),
        runDirectory.resolveLog(name),
        lineConsumer);
  }

  public ProcessStatus describeAgent() {
    return UsageSampler.describeAgent();
  }

  public LogFollower getLogFollower() {
    return logFollower;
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
