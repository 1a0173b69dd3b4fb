package io.isoproof.agent.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What an agent knows about the coordinator of a cell on its machine.
 *
 * @param member whether the agent belongs to the cell, and so may start its coordinator
 * @param running read before the files, which are therefore final if it is false
 * @param directory the coordinator's run directory
 * @param manifest the text of run.json, or null if it is absent or the sender knows it
 * @param status the text of status.json, or null if it is absent or empty
 * @param log whole lines of run.log, from the requested offset to {@code logOffset}
 */
public record CoordinatorState(
    boolean member,
    boolean running,
    String directory,
    @Nullable String manifest,
    @Nullable String status,
    boolean hasResults,
    String log,
    long logOffset) {
  /** The coordinator's run directory, relative to the agent's directory of the cell's run. */
  public static final String DIRECTORY = "coordinator";

  /** The heartbeat of the coordinator's supervisor, relative to {@link #DIRECTORY}. */
  public static final String HEARTBEAT_FILE = "supervisor.heartbeat";
}
