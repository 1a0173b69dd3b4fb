package io.isoproof.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.network.NftablesFilter;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.service.AgentHost;
import io.isoproof.agent.service.AgentService;
import io.isoproof.api.Plugins;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Removes what earlier runs left on this machine. */
public final class AgentCleanup {
  private static final String LOCK_FILE = "lock";
  private static final Duration UNLOCK_TIMEOUT = Duration.ofSeconds(5);

  private AgentCleanup() {}

  /**
   * Heals the faults and stops the processes that dead agents left, and returns the statuses of
   * those faults. An agent that hangs is killed first. No file of a run is deleted.
   *
   * @param directory a local run's directory, or an agent's directory
   * @param localOptions a local run's options of scope LOCAL, which may stop its services. A fleet
   *     agent's are read from its configuration file
   * @throws IOException if an agent that serves a run in {@code directory} is running, and does not
   *     hang, or if the plugin of a run cannot be loaded
   */
  public static List<FaultStatus> cleanUp(Path directory, Map<String, String> localOptions)
      throws IOException {
    List<FaultStatus> statuses = new ArrayList<>();
    for (SavedRun saved : SavedRun.findAll(directory)) {
      killHungAgent(saved.configuration());
      try (var _ = acquireLock(saved.configuration())) {
        statuses.addAll(cleanUpRun(saved, localOptions));
      }
    }
    return statuses;
  }

  private static void killHungAgent(AgentConfiguration configuration) throws IOException {
    Path heartbeat = resolveHeartbeat(configuration);
    if (isAgentRunning(configuration) && Heartbeat.detectHang(heartbeat)) {
      System.err.println("isoproof: killing agent " + configuration.name() + ", which hangs");
      Heartbeat.killWriter(heartbeat);
      Polling.waitUntil(UNLOCK_TIMEOUT, () -> !isAgentRunning(configuration));
    }
  }

  private static List<FaultStatus> cleanUpRun(SavedRun saved, Map<String, String> localOptions)
      throws IOException {
    requirePlugin(saved);
    UndoLog log = new FileUndoLog(saved.resolveStateDirectory());
    int previousEntryCount = log.readEntries().size();
    Map<Long, FaultStatus> statuses = new TreeMap<>();
    AgentHost host =
        new LinuxHost(
            new Machine(saved.restoreConfiguration(localOptions), false, Map.of(), Map.of()));
    AgentService.cleanUpRun(host, saved.run().runId())
        .forEach(status -> statuses.put(status.faultId(), status));
    for (UndoLog.Entry entry : log.readEntries().stream().skip(previousEntryCount).toList()) {
      if (entry instanceof UndoLog.Resolution(FaultStatus status)) {
        statuses.put(status.faultId(), status);
      }
    }
    return List.copyOf(statuses.values());
  }

  private static void requirePlugin(SavedRun saved) throws IOException {
    try {
      Plugins.loadPlugin(
          saved.run().pluginName(),
          saved.configuration().pluginJars().stream().map(Path::of).toList());
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "cannot clean up run %s without its plugin: %s"
              .formatted(saved.run().runId(), e.getMessage()),
          e);
    }
  }

  /** Describes, with the remedy, each run and nftables table that has no running agent. */
  public static List<String> describeLeftovers(Path directory) throws IOException {
    List<String> descriptions = new ArrayList<>();
    List<String> tables =
        new ArrayList<>(
            NftablesFilter.findProblem().isEmpty() ? NftablesFilter.listTables() : List.of());
    for (SavedRun saved : SavedRun.findAll(directory)) {
      AgentConfiguration configuration = saved.configuration();
      tables.remove(NftablesFilter.formatTableName(saved.run().runId(), configuration.name()));
      if (!isAgentRunning(configuration)) {
        descriptions.add(
            "run %s may have left processes or faults: run 'isoproof heal %s'"
                .formatted(saved.run().runId(), configuration.directory()));
      }
    }
    tables.forEach(
        table ->
            descriptions.add(
                "no run in %s owns table %s: once its run is over, run 'nft delete table %s'"
                    .formatted(directory, table, table)));
    return descriptions;
  }

  private static boolean isAgentRunning(AgentConfiguration configuration) throws IOException {
    try (FileChannel channel =
        FileChannel.open(configuration.resolveStateDirectory().resolve(LOCK_FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Takes the lock for this process as the agent, whose heartbeat shows a cleanup if it hangs. */
  static FileChannel lockAgent(AgentConfiguration configuration) throws IOException {
    FileChannel lock = acquireLock(configuration);
    if (configuration.ownerPid() == null) { // A local run's agent has a heartbeat from its start.
      Heartbeat.startWriting(resolveHeartbeat(configuration));
    }
    return lock;
  }

  private static Path resolveHeartbeat(AgentConfiguration configuration) {
    return configuration.resolveStateDirectory().resolve(LocalAgent.HEARTBEAT_FILE);
  }

  /** Takes the lock that allows one agent for each name and directory, until it is closed. */
  private static FileChannel acquireLock(AgentConfiguration configuration) throws IOException {
    Path file = Files.createDirectories(configuration.resolveStateDirectory()).resolve(LOCK_FILE);
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException(
          "Agent " + configuration.name() + " is already running in " + configuration.directory());
    }
    return channel;
  }
}
