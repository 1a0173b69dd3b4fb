package io.isoproof.run.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Where a secret is read from. The value itself is never stored.
 *
 * @param location an environment variable's name, or an absolute path if {@code fromFile} is true
 */
public record SecretSource(boolean fromFile, String location) {
  /**
   * Reads the secret. A file's trailing line break is not part of it.
   *
   * @throws ConfigurationException if the variable is not set or the file is unreadable
   */
  public String readSecret() {
    if (!fromFile) {
      String value = System.getenv(location);
      if (value == null) {
        throw new ConfigurationException("environment variable " + location + " is not set.");
      }
      return value;
    }
    try {
      return Files.readString(Path.of(location)).replaceAll("\\A\\uFEFF|[\\r\\n]+\\z", "");
    } catch (IOException e) {
      throw new ConfigurationException("cannot read the secret file " + location + ".", e);
    }
  }
}
