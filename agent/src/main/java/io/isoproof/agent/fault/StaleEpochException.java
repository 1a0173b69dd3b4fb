package io.isoproof.agent.fault;

/** A request came from a coordinator that a later one has replaced. */
public final class StaleEpochException extends RuntimeException {

  StaleEpochException(long epoch, long currentEpoch) {
    super("Stale epoch " + epoch + ": the agent has accepted epoch " + currentEpoch);
  }
}
