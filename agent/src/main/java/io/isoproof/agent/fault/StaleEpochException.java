package io.isoproof.agent.fault;

/** A request came from a coordinator that a later one has replaced. */
public final class StaleEpochException extends RuntimeException {
  /** The start of the message, by which a coordinator recognizes this failure in a reply. */
  public static final String MESSAGE_PREFIX = "Stale epoch ";

  StaleEpochException(long epoch, long currentEpoch) {
    super(MESSAGE_PREFIX + epoch + ": the agent has accepted epoch " + currentEpoch);
  }
}
