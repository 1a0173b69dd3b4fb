package io.isoproof.core.storage;

import java.nio.file.Files;
import java.nio.file.Path;

/** The layout of one run's files on one machine. */
public record RunDirectory(Path root) {
  public static final String AGENTS = "agents";
  public static final String LOGS = "logs";
  public static final String NODES = "nodes";
  public static final String VOLUMES = "volumes";
  public static final String LOCAL_AGENT_NAME = "agent";

  /** Exists in an agent's state directory as long as the run may have processes or faults. */
  public static final String SAVED_RUN_FILE = "run.json";

  /** Rejects a {@code value} that is unsafe as a file name. */
  public static void checkName(String parameter, String value) {
    if (!value.matches("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}")) {
      throw new IllegalArgumentException(
          parameter + " must be 1 to 128 letters, digits, '_', '.' or '-', but is '" + value + "'");
    }
  }

  /** Returns whether this is a local run that may still have processes or faults. */
  public boolean needsCleanup() {
    return Files.exists(resolveAgentState(LOCAL_AGENT_NAME).resolve(SAVED_RUN_FILE));
  }

  public Path resolveAgentState(String agentName) {
    return root.resolve(AGENTS, agentName);
  }

  public Path resolveNode(String name) {
    return root.resolve(NODES, name);
  }

  /** Returns the directory of the images that an agent mounts on its nodes' directories. */
  public Path resolveVolumes(String agentName) {
    return root.resolve(VOLUMES, agentName);
  }

  public Path resolveRecorder(String name) {
    return root.resolve("recorders", name);
  }

  public Path resolveLog(String processName) {
    return root.resolve(LOGS, processName + ".log");
  }
}
