package io.isoproof.agent.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The state of a supervised process.
 *
 * @param pid the ID of the latest incarnation's main process
 * @param unplannedExitCount how often it has exited without a request or a fault
 * @param lastExit describes the latest unplanned exit, with its code and the end of the log
 * @param lastExitCode the code of that exit, or null if the process was not a child of the agent
 * @param cpuMillis the CPU time of the current incarnation's process tree
 * @param residentBytes the sum of the resident set sizes of that tree
 */
public record ProcessStatus(
    String name,
    Role role,
    State state,
    long pid,
    int unplannedExitCount,
    @Nullable String lastExit,
    @Nullable Integer lastExitCode,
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
    /** Stopped on request or by the end of the run, or a node that a restarted agent found dead. */
    STOPPED,
    /** Needs a new start request: it exited by itself, or is a worker whose crash was healed. */
    EXITED
  }
}
