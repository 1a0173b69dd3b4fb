package io.isoproof.proof;

/** A proof is malformed or does not hold. The message names the first defect. */
public final class InvalidProofException extends RuntimeException {
  public InvalidProofException(String message) {
    super(message);
  }

  public InvalidProofException(String message, Throwable cause) {
    super(message, cause);
  }
}
