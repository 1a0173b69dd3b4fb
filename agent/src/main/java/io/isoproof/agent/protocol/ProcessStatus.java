package io.isoproof.agent.protocol;

import java.util.List;

/**
 * The state of a supervised process.
 *
 * @param pid the ID of the latest incarnation's main process
 * @param events the entries of its journal that no coordinator has acknowledged, oldest first
 * @param cpuMillis the CPU time of the current incarnation's process tree
 * @param residentBytes the sum of the resident set sizes of that tree
 */
public record ProcessStatus(
    String name,
    Role role,
    State state,
    long pid,
    List<ProcessEvent> events,
    long cpuMillis,
    long residentBytes) {
  /** The process name of every agent. No other process can have it, whatever the host names. */
  public static final String AGENT_PROCESS_NAME = "(agent)";

  /** Whether the process runs, and if not, why. */
  public enum State {
    RUNNING,
    /** Suspended by a pause fault. */
    PAUSED,
    /** Kept down by a crash or restart fault. */
    DOWN,
    /** Stopped on request or by the end of the run, or a node that died with its machine. */
    STOPPED,
    /** Needs a new start request: it exited by itself, or is a worker whose crash was healed. */
    EXITED
  }
}
