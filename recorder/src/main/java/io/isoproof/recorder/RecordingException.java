package io.isoproof.recorder;

/** A recording operation that cannot complete. */
public final class RecordingException extends RuntimeException {
  /** Why the operation failed. */
  public enum Reason {
    /** A coordinator with a higher epoch took over, or the run is sealed. */
    FENCED,
    /** No majority of recorders answered before the timeout. */
    NO_MAJORITY,
    /** The recorders hold batches of this stream that this writer did not send. */
    STREAM_IN_USE,
    /** The client was closed first. */
    CLOSED
  }

  private final Reason reason;

  public RecordingException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
