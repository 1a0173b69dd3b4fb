package io.isoproof.proof.verify;

import io.isoproof.proof.InvalidProofException;

/** Reports the violation of a verification rule. */
final class Requirements {
  private Requirements() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static void requireThat(boolean condition, String messageFormat, Object... arguments) {
    if (!condition) {
      throw new InvalidProofException(messageFormat.formatted(arguments));
    }
  }
}
