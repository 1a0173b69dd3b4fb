package io.isoproof.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorLaunch;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The supervisor of a cell's coordinator on this machine, and its run directory. That process
 * outlives a crash of the agent, and holds the secrets for its coordinator's restarts. Not
 * thread-safe.
 */
final class CellCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(CellCoordinator.class);
  private static final int MAX_LOG_BYTE_COUNT = 256 << 10;

  private final AgentConfiguration configuration;
  private final String runId;
  private Heartbeat heartbeat;

  CellCoordinator(AgentConfiguration configuration, String runId) {
    this.configuration = configuration;
    this.runId = runId;
    heartbeat = new Heartbeat(resolveHeartbeatFile(), System::nanoTime);
  }

  private Path resolveHeartbeatFile() {
    return resolveDirectory().resolve(CoordinatorState.HEARTBEAT_FILE);
  }

  private Path resolveDirectory() {
    return configuration.resolveRunDirectory(runId).root().resolve(CoordinatorState.DIRECTORY);
  }

  private Path resolveProcessFile() {
    return configuration
        .resolveRunDirectory(runId)
        .resolveAgentState(configuration.name())
        .resolve("coordinator.json");
  }

  private Optional<ProcessTree> findProcess() throws IOException {
    return Files.exists(resolveProcessFile())
        ? Optional.of(DurableFiles.readJson(resolveProcessFile(), ProcessTree.class))
        : Optional.empty();
  }

  private Optional<ProcessTree> findRunningProcess() throws IOException {
    return findProcess().filter(ProcessTree::isRootAlive);
  }

  /** Has no effect while the process runs. */
  void startProcess(AgentRequest.StartCoordinator request) throws IOException {
    if (findRunningProcess().isPresent()) {
      return;
    }
    killProcess(); // A suspended coordinator outlives its supervisor, and keeps the port.
    new Retention(configuration).recordFirstStart(runId);
    Path directory = resolveDirectory();
    Path logFile = new RunDirectory(directory).resolveLog("supervisor");
    Files.createDirectories(logFile.getParent());
    Files.write(resolveHeartbeatFile(), new byte[0]);
    heartbeat = new Heartbeat(resolveHeartbeatFile(), System::nanoTime);
    ProcessBuilder builder =
        new ProcessBuilder(
                Commands.concatenate(
                    Commands.SUPERVISED_PREFIX,
                    JavaCommand.createCommand(
                        JvmRole.SUPERVISOR.listOptions(),
                        List.of("coordinator", "--cell", directory.toString()))))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put(ProcessTree.MARKER_VARIABLE, directory.toString());
    Process process = builder.start();
    // Without its input line the process exits, so none runs that the file does not name.
    try {
      Optional<ProcessTree> tree = ProcessTree.findTree(process.pid(), directory.toString());
      if (tree.isEmpty()) {
        return; // readState reports this exit like a later one.
      }
      DurableFiles.writeJson(resolveProcessFile(), tree.get());
      Path credentials = configuration.resolveCredentials();
      Commands.sendJsonLine(
          process,
          new CoordinatorLaunch(
              request,
              credentials == null ? null : credentials.toAbsolutePath().toString(),
              configuration.pluginJars(),
              configuration.databaseOptions()));
    } finally {
      Commands.closeInput(process);
    }
  }

  void killProcess() throws IOException {
    Optional<ProcessTree> process = findProcess().filter(tree -> !tree.predatesBoot());
    if (process.isPresent()) {
      process.get().kill();
    }
  }

  /** Kills a supervisor that hangs, so that the root can start another. */
  CoordinatorState readState(AgentRequest.GetCoordinatorState request, boolean member)
      throws IOException {
    Path directory = resolveDirectory();
    if (findRunningProcess().isPresent() && heartbeat.hasTimedOut()) {
      LOGGER.warn("Killing the coordinator of run {}, because its supervisor hangs", runId);
      killProcess();
    }
    boolean running = findRunningProcess().isPresent();
    String manifest = readText(directory.resolve("run.json"));
    byte[] log = readLog(request.logOffset());
    int length = log.length;
    while (length > 0 && log[length - 1] != '\n') {
      length--;
    }
    if (length == 0 && log.length == MAX_LOG_BYTE_COUNT) {
      length = log.length; // A longer line is split.
    }
    return new CoordinatorState(
        member,
        running,
        directory.toString(),
        manifest == null || manifest.hashCode() == request.manifestHashCode() ? null : manifest,
        readText(directory.resolve("status.json")),
        Files.exists(directory.resolve("results.json")),
        new String(log, 0, length, UTF_8),
        request.logOffset() + length);
  }

  private static @Nullable String readText(Path file) throws IOException {
    return file.toFile().length() == 0 ? null : Files.readString(file);
  }

  private byte[] readLog(long offset) throws IOException {
    Path file = new RunDirectory(resolveDirectory()).resolveLog("run");
    if (file.toFile().length() <= offset) {
      return new byte[0];
    }
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      return input.readNBytes(MAX_LOG_BYTE_COUNT);
    }
  }
}
