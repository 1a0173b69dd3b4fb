package io.isoproof.coordinator.fleet;

/** Another coordinator has taken over the run, so this one must stop acting on it. */
public final class FencedException extends RuntimeException {
  public FencedException(String message) {
    super(message);
  }

  public FencedException(Throwable cause) {
    super(cause.getMessage(), cause);
  }
}
