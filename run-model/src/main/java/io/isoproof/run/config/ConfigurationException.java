package io.isoproof.run.config;

/** An error in a test file, its options or the fleet's set-up, which the user has to correct. */
public final class ConfigurationException extends IllegalArgumentException {
  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}
