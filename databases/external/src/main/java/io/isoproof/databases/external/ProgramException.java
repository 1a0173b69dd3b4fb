package io.isoproof.databases.external;

import io.isoproof.api.ErrorOutcome;

/** An error that the client program reported, or a failure of the program itself. */
final class ProgramException extends Exception {
  private final ErrorOutcome outcome;

  ProgramException(ErrorOutcome outcome, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.outcome = outcome;
  }

  static ProgramException createMalformedReply(String expectation) {
    return new ProgramException(
        ErrorOutcome.INDETERMINATE,
        "malformed reply of the client program: expected " + expectation);
  }

  ErrorOutcome getOutcome() {
    return outcome;
  }
}
