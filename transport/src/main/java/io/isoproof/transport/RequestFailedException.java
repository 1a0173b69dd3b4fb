package io.isoproof.transport;

import java.io.IOException;

/**
 * The peer received a request or a connection attempt and answered with an error. A handler that
 * throws one passes its reason to the sender.
 */
public final class RequestFailedException extends IOException {
  /** What a sender may act on. */
  public enum Reason {
    /** Any failure that only the message describes. */
    FAILED,
    /** The peer has accepted a higher epoch than the sender's, or follows another sender. */
    STALE_EPOCH,
    /** The run has ended on the peer, and the sender may not open it again. */
    RUN_ENDED,
    /** The peer is ending the run, and can serve the request afterwards. */
    RUN_ENDING,
    /** The peer serves another run. */
    BUSY,
    /** The request needs an open run, and the connection has none. */
    NOT_OPEN,
    /** The data that the request needs is gone for good. */
    DATA_LOST,
    /** The peer could not log the request, and so has not executed it. */
    NOT_LOGGED,
    /** A foreign process listens on the port that the request needs. */
    PORT_IN_USE,
    /** A node cannot run as it is declared, and the message names the fix. A retry is useless. */
    INVALID_DECLARATION
  }

  private final Reason reason;

  public RequestFailedException(String message) {
    this(Reason.FAILED, message);
  }

  public RequestFailedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns whether {@code error} is a peer's refusal for {@code reason}. */
  public static boolean hasReason(Throwable error, Reason reason) {
    return error instanceof RequestFailedException refusal && refusal.reason == reason;
  }
}
