package io.isoproof.history;

/** Input is malformed, fails its checksum or exceeds a stated limit. */
public final class HistoryFormatException extends RuntimeException {
  public HistoryFormatException(String message) {
    super(message);
  }

  public HistoryFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
