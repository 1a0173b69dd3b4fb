package io.isoproof.checker.evidence;

import org.jspecify.annotations.Nullable;

/** A candidate gave no verified proof. For a finished history, that is a defect of the checker. */
final class UnprovableClaimException extends IllegalStateException {
  UnprovableClaimException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
