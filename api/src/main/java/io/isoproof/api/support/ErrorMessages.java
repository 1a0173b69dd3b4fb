package io.isoproof.api.support;

/** Converts exceptions into text for users. */
public final class ErrorMessages {
  private ErrorMessages() {}

  /** Returns the message of {@code error}. Without one, returns its class name and its cause. */
  public static String describeError(Throwable error) {
    String message = error.getMessage();
    if (message != null && !message.isBlank()) {
      return message;
    }
    String className = error.getClass().getName();
    return error.getCause() == null ? className : className + ": " + error.getCause();
  }
}
