package io.isoproof.agent.log;

import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Follows the logs of a run's nodes on this machine, unless there is no pattern. Thread-safe. */
public final class LogFollower {
  private static final String STATE_SUFFIX = ".json";

  /** How long one node's backlog may delay the other nodes' logs, or its own restart. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final LogSource source;
  private final Path stateDirectory;
  private final List<String> patterns;
  private final Function<String, List<String>> crashPatternsOfNode;
  private final Map<String, NodeLogs> logsByNode = new ConcurrentSkipListMap<>();

  /** Continues with the nodes that an earlier agent incarnation followed. */
  public LogFollower(
      LogSource source,
      Path stateDirectory,
      List<String> patterns,
      Function<String, List<String>> crashPatternsOfNode)
      throws IOException {
    this.source = source;
    this.stateDirectory = stateDirectory;
    this.patterns = patterns;
    this.crashPatternsOfNode = crashPatternsOfNode;
    for (Path file : DurableFiles.listDirectory(stateDirectory)) {
      String name = String.valueOf(file.getFileName());
      if (name.endsWith(STATE_SUFFIX)) {
        String node = name.substring(0, name.length() - STATE_SUFFIX.length());
        logsByNode.put(node, openNode(node));
      }
    }
  }

  private NodeLogs openNode(String node) throws IOException {
    return new NodeLogs(
        node,
        source,
        stateDirectory.resolve(node + STATE_SUFFIX),
        patterns,
        crashPatternsOfNode.apply(node));
  }

  /**
   * Reads the logs of {@code node} before its start, which may overwrite them.
   *
   * @param firstStart whether their content is from before the run
   */
  public void prepareStart(String node, boolean firstStart) throws IOException {
    if (patterns.isEmpty() && crashPatternsOfNode.apply(node).isEmpty()) {
      return;
    }
    NodeLogs logs = logsByNode.get(node);
    if (logs == null) {
      logs = openNode(node);
      if (firstStart) {
        logs.skipExistingContent();
      }
      logsByNode.put(node, logs);
    }
    logs.readBeforeStart(POLL_TIMEOUT);
  }

  /** Reads the new lines of {@code node} now. */
  public void readNode(String node) {
    Optional.ofNullable(logsByNode.get(node)).ifPresent(logs -> logs.readLogs(POLL_TIMEOUT, false));
  }

  /** Applies to the lines that are read from now on, until the agent restarts. */
  public void setCrashPatternsIgnored(String node, boolean ignored) {
    Optional.ofNullable(logsByNode.get(node))
        .ifPresent(logs -> logs.setCrashPatternsIgnored(ignored));
  }

  /** Closes the logs of {@code node}, whose file system fails, until {@link #resumeNode}. */
  public void suspendNode(String node) {
    Optional.ofNullable(logsByNode.get(node)).ifPresent(logs -> logs.suspendReading(POLL_TIMEOUT));
  }

  public void resumeNode(String node) {
    Optional.ofNullable(logsByNode.get(node)).ifPresent(NodeLogs::resumeReading);
  }

  /** Reads the new lines, and returns whether they have a new match. Call it periodically. */
  public boolean pollLogs() {
    int previousCount = listMatches().size();
    logsByNode.values().forEach(logs -> logs.readLogs(POLL_TIMEOUT, false));
    return listMatches().size() > previousCount;
  }

  /** Never waits for a read. */
  public List<LogMatch> listMatches() {
    return logsByNode.values().stream().flatMap(logs -> logs.getMatches().stream()).toList();
  }

  /** Reads each node's logs to their present end, for at most about {@code timeout}. */
  public List<LogStatus> readRemainingLines(Duration timeout) {
    return logsByNode.values().stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, logsByNode.size()), logs -> logs.readLogs(timeout, true)))
        .toList();
  }

  public void closeFiles() {
    logsByNode.values().forEach(logs -> logs.closeFiles(POLL_TIMEOUT));
  }
}
