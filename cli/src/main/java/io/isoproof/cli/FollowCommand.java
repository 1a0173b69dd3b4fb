package io.isoproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.checker.CheckOptions;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.transport.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The live checker. Its standard input and output carry {@link CheckerMessage}s. */
@Command(
    name = "follow",
    hidden = true,
    description = "Checks a run's history while it is recorded.")
final class FollowCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  @Parameters(index = "0", paramLabel = "RUN")
  Path directory = Path.of("");

  @Parameters(index = "1", paramLabel = "SCRATCH_DIRECTORY")
  Path scratchDirectory = Path.of("");

  @Mixin RecorderGroupOptions groupOptions = new RecorderGroupOptions();

  @Override
  public Integer call() throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    TestConfiguration configuration =
        Json.MAPPER.readValue(input.readLine(), TestConfiguration.class);
    // The heap may have half of the machine's memory, but an agent and other roles need some too.
    CheckOptions options =
        HistoryCheck.createOptions(configuration)
            .withMemoryLimitBytes(Runtime.getRuntime().maxMemory() * 7 / 10)
            .withScratchDirectory(scratchDirectory);
    RunFollower follower =
        new RunFollower(
            directory,
            configuration,
            groupOptions.createGroup(),
            options,
            FollowCommand::printMessage);
    Thread.ofPlatform().daemon().name("follower").start(() -> runFollower(follower));
    DiskProbe probe =
        new DiskProbe(List.of(directory, scratchDirectory), configuration.timeouts().agent());
    Thread.ofPlatform().daemon().name("progress").start(() -> printProgress(follower, probe));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      follower.submitRequest(Json.MAPPER.readValue(line, CheckerMessage.class));
    }
    return 0;
  }

  /** Exits on an error, so that the coordinator starts the check again. */
  private static void runFollower(RunFollower follower) {
    try {
      follower.serveRequests();
    } catch (InterruptedException | RuntimeException | Error e) {
      e.printStackTrace(System.err);
    } finally {
      Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR);
    }
  }

  /** Is silent while a disk hangs, so that the coordinator starts a checker on another machine. */
  private static void printProgress(RunFollower follower, DiskProbe probe) {
    while (true) {
      if (!probe.pollHang()) {
        printMessage(
            new CheckerMessage.Progress(
                follower.getAnalyzedCount(),
                follower.isCutOff(),
                follower.listAnomalies(),
                follower.getAnomalyCounts(),
                follower.isProofWritten()));
      }
      LockSupport.parkNanos(PROGRESS_INTERVAL.toNanos());
    }
  }

  private static void printMessage(CheckerMessage message) {
    System.out.writeBytes((Json.MAPPER.valueToTree(message) + "\n").getBytes(UTF_8));
    System.out.flush();
  }
}
