package io.isoproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.run.state.RunFiles;
import io.isoproof.transport.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Executes a command for a {@link ChildRunner}. Its arguments may hold local options, so they come
 * on standard input, where other users cannot read them. The end of that input ends a run's
 * workload, so no run outlasts a killed parent for long.
 */
@Command(
    name = ChildCommand.NAME,
    hidden = true,
    description = "Runs a child process of 'isoproof campaign' or 'isoproof shrink'.")
final class ChildCommand implements Callable<Integer> {
  static final String NAME = "child";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Parameters(index = "0", paramLabel = "COMMAND")
  String commandName = "";

  @Parameters(index = "1", paramLabel = "RUN")
  Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (line == null) {
      throw new BadInputException("expected the command's arguments on standard input");
    }
    try (var _ = commandName.equals("run") ? new ParentWatcher(this::finishRun) : null) {
      return Main.createCommandLine(commandName)
          .setExpandAtFiles(false)
          .execute(Json.MAPPER.readValue(line, String[].class));
    }
  }

  /** A new run refuses a directory that has a file already. */
  private void finishRun() {
    RunFiles files = new RunFiles(directory);
    while (!files.hasManifest()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    RunLauncher.requestEnd(files, /* byUser= */ false);
  }
}
