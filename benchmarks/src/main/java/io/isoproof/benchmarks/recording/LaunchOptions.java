package io.isoproof.benchmarks.recording;

import io.isoproof.agent.os.JavaCommand;
import io.isoproof.transport.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How local recorders are started.
 *
 * @param firstCore recorder {@code i} runs only on core {@code firstCore + i}; null for all cores
 */
public record LaunchOptions(
    List<String> javaOptions, @Nullable String credentialsDirectory, @Nullable Integer firstCore) {
  /** Generates TLS credentials under {@code runDirectory}, and returns their directory. */
  public static String generateCredentials(Path runDirectory) throws IOException {
    Path credentials = runDirectory.resolve("credentials");
    CredentialsGenerator.generateCredentials(credentials, Instant.now().plus(Duration.ofDays(1)));
    return credentials.toString();
  }

  /**
   * Returns the prefix that pins a command to consecutive cores. The command gets a session of its
   * own, as under an agent, because Linux divides a core between sessions first.
   */
  public static List<String> createAffinityPrefix(int firstCore, int coreCount) {
    return List.of("setsid", "taskset", "-c", firstCore + "-" + (firstCore + coreCount - 1));
  }

  /** Returns the command of a JVM on the cores of recorder {@code index}. */
  List<String> createCommand(int index, List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (firstCore != null) {
      command.addAll(createAffinityPrefix(firstCore + index, 1));
    }
    command.addAll(JavaCommand.createCommand(options, arguments));
    return command;
  }
}
