package io.isoproof.core.config;

import io.isoproof.transport.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The mutual TLS credentials of a local run that listens on the machine's loopback, where other
 * users could otherwise register as an agent and receive its secrets (journal/run-credentials.md).
 */
public record LocalCredentials(Path runDirectory) {
  private static final String DIRECTORY_NAME = "credentials";
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Returns empty for a run in a private network namespace, or on a fleet. */
  public Optional<Path> findDirectory() {
    return Optional.of(runDirectory.resolve(DIRECTORY_NAME)).filter(Files::isDirectory);
  }

  /** Generates the credentials unless they exist. They appear whole or not at all. */
  public Path generateIfMissing() throws IOException {
    Path directory = runDirectory.resolve(DIRECTORY_NAME);
    if (!Files.isDirectory(directory)) {
      Path partialDirectory =
          Files.createTempDirectory(Files.createDirectories(runDirectory), DIRECTORY_NAME);
      CredentialsGenerator.generateCredentials(partialDirectory, Instant.now().plus(VALIDITY));
      Files.move(partialDirectory, directory);
    }
    return directory;
  }
}
