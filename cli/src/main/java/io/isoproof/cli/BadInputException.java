package io.isoproof.cli;

/** A user error: the message is printed without a stack trace, and the exit code is 254. */
public final class BadInputException extends RuntimeException {
  public BadInputException(String message) {
    super(message);
  }

  public BadInputException(Exception cause) {
    super(cause.getMessage(), cause);
  }
}
