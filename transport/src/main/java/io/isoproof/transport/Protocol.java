package io.isoproof.transport;

import java.time.Duration;
import java.util.List;

/**
 * What one end of a connection accepts.
 *
 * @param scope must be equal at both ends, for example {@code "recorder/" + runId}. A listener
 *     rejects any other scope before it delivers a frame, and never discloses its own.
 * @param requestTypes the {@link Request} records that this end serves, or sealed interfaces that
 *     permit them. Their simple names must be distinct.
 * @param idleTimeout closes the connection when nothing arrives for this long. Zero disables the
 *     timeout. An idle peer sends a heartbeat after a quarter of it, but at most one a second.
 */
public record Protocol(String scope, List<Class<?>> requestTypes, Duration idleTimeout) {
  /** Must be equal at both ends of a connection. */
  public static final int VERSION = 6;
}
