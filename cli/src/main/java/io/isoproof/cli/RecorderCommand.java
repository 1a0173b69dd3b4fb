package io.isoproof.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.history.run.RunIdentity;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.CpuPriority;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.network.RecorderServer;
import io.isoproof.recorder.protocol.RecorderReplacedException;
import io.isoproof.recorder.storage.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one recorder until the process is terminated. */
@Command(
    name = "recorder",
    description = "Runs one recorder of a run. Agents start recorders with this command.",
    footerHeading = "%nExample:%n",
    footer = {
      "  isoproof recorder --run-id night-42 --index 0 --directory recorders/r0 \\",
      "    --addresses 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
    })
public final class RecorderCommand implements Callable<Integer> {
  private static final Duration RESTART_DELAY = Duration.ofMillis(200);

  @Mixin private RecorderGroupOptions groupOptions = new RecorderGroupOptions();

  @Option(
      names = "--index",
      required = true,
      description = "This recorder's index in --addresses, from 0.")
  private int index;

  @Option(
      names = "--directory",
      required = true,
      description = "The data directory, created if missing.")
  private Path directory = Path.of("");

  @Option(names = "--max-bytes", description = "Limit on the size of the data directory.")
  private long maxBytes = RecorderConfiguration.UNLIMITED_BYTES;

  @Option(
      names = "--clock-fault",
      paramLabel = "JSON",
      description = "Distorts this recorder's clock, for example {\"driftPpm\":500}.")
  private String clockFault = "{}";

  /**
   * A replaced recorder stays idle instead of exiting, which would make its supervisor restart it.
   */
  @Override
  public Integer call() throws InterruptedException {
    System.err.println("Serving no longer: " + serveUntilReplaced().getMessage());
    offerReplacedDisk();
    Thread.currentThread().join();
    return 0;
  }

  /** Returns only after a failure, or if the recorder was itself a replacement. */
  private void offerReplacedDisk() {
    RecorderGroup group = groupOptions.createGroup();
    if (group.parsePlacement().getLocation(index).epoch() == 0) {
      try (RecorderServer source =
          RecorderServer.startReplacedDiskSource(
              new RecorderConfiguration(group, index, directory, maxBytes, ClockFault.NONE))) {
        System.err.println("Offering the disk no longer: " + source.awaitFailure());
      } catch (IOException | UncheckedIOException e) {
        System.err.println(
            "Cannot offer the disk to the replacement: " + ErrorMessages.describeError(e));
      }
    }
  }

  /** Starts a new incarnation after each storage failure; it repairs the directory from peers. */
  private RecorderReplacedException serveUntilReplaced() throws InterruptedException {
    while (true) {
      try (RecorderServer server = startServer()) {
        CpuPriority.lowerCompilerThreads();
        Throwable failure = server.awaitFailure();
        if (failure instanceof RecorderReplacedException replaced) {
          return replaced;
        }
        if (!(failure instanceof DamagedFileException || failure instanceof UncheckedIOException)) {
          throw new IllegalStateException("recorder " + index + " failed", failure);
        }
        System.err.println(
            "Restarting recorder " + index + ": " + ErrorMessages.describeError(failure));
      }
      Thread.sleep(RESTART_DELAY);
    }
  }

  private RecorderServer startServer() {
    try {
      RecorderGroup group = groupOptions.createGroup();
      rejectOtherRun(group.runId());
      ClockFault fault = new ObjectMapper().readValue(clockFault, ClockFault.class);
      return RecorderServer.start(
          new RecorderConfiguration(group, index, directory, maxBytes, fault));
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | RecorderReplacedException e) {
      throw new BadInputException(
          "cannot start the recorder in " + directory + ": " + ErrorMessages.describeError(e));
    }
  }

  /** The recorder itself checks only its state file, which may be lost. */
  private void rejectOtherRun(String runId) {
    String storedRunId = RunIdentity.findCopyRunId(directory).orElse(runId);
    if (!storedRunId.equals(runId)) {
      throw new IllegalArgumentException(
          "the directory belongs to run '%s', not to run '%s'".formatted(storedRunId, runId));
    }
  }
}
