package io.isoproof.agent.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An entry of a process's journal. The agent stores it, and repeats it in every status until a
 * coordinator sends {@link AgentRequest.AcknowledgeEvent}.
 *
 * @param id the agent's monotonic clock in milliseconds, raised if necessary to be unique for the
 *     process
 * @param timeKnown false if the event happened at some time before {@code id}, without an agent
 * @param description a predicate whose subject is the process
 * @param exitCode 128 plus the number for a signal; null unless it is an exit with a known code
 * @param output the end of an exited process's output, from which a plugin tells the cause
 * @param limitation for {@link Kind#READY}, a predicate that says which of the node's exits or exit
 *     codes cannot be judged; null if all can
 * @param version for a node's readiness or unrequested exit, the version that an upgrade has given
 *     it, if any
 */
public record ProcessEvent(
    long id,
    boolean timeKnown,
    Kind kind,
    String description,
    @Nullable Integer exitCode,
    String output,
    @Nullable String limitation,
    @Nullable String version) {

  /** How much of the end of {@code output} an exit's {@code description} quotes. */
  public static final int QUOTED_OUTPUT_LENGTH = 600;

  /** What happened. Only {@link #EXITED} is journaled for a process that is not a node. */
  public enum Kind {
    /** The node serves: it is marked ready, or a pause of a ready one has ended. */
    READY,
    /** A fault is about to kill, stop or suspend the node. */
    HELD,
    /** The agent is about to stop the node outside any fault, or it died with its machine. */
    STOPPED,
    /** The main process exited without a request. A node's was ready. */
    EXITED,
    /**
     * The main process of a node exited without a request, before it was ready. Or the start
     * command of a restarted service left no server.
     */
    START_FAILED,
    /** After a requested stop, the exit code was neither 0 nor 128 plus the stop signal. */
    STOP_FAILED,
    /** After a requested stop, the node outlived its plugin's stop timeout, and was killed. */
    STOP_TIMED_OUT,
    /** An exit cannot be judged: its code is lost, or the main process is not the server. */
    STOP_UNOBSERVED;

    public boolean isUnrequestedExit() {
      return this == EXITED || this == START_FAILED;
    }
  }
}
