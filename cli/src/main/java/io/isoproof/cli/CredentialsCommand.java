package io.isoproof.cli;

import io.isoproof.transport.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Generates a fleet's mutual TLS credentials. */
@Command(
    name = "credentials",
    description = "Generates the mutual TLS credentials of a fleet.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof credentials fleet-credentials",
      "  isoproof credentials --days 90 /etc/isoproof/credentials"
    })
final class CredentialsCommand implements Runnable {
  private static final int MAX_DAYS = 36_500;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "Receives ca.pem, certificate.pem and key.pem.")
  private Path directory = Path.of("");

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Validity in days (default: ${DEFAULT-VALUE}).")
  private int days = 3650;

  @Override
  public void run() {
    if (days < 1 || days > MAX_DAYS) {
      throw new BadInputException("--days must be between 1 and " + MAX_DAYS + ", but is " + days);
    }
    try {
      CredentialsGenerator.generateCredentials(
          directory, Instant.now().plus(Duration.ofDays(days)));
    } catch (IOException e) {
      throw FileErrors.createBadInput(directory, e);
    }
    System.out.println(
        "Wrote "
            + directory
            + ". Copy it to each machine of the fleet, and pass it with --credentials.");
  }
}
