package io.isoproof.coordinator.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.host.SystemScheduler;
import io.isoproof.coordinator.status.CoordinatorOutput;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One incarnation of the coordinator, whose output a reader thread relays. Thread-safe. */
final class CoordinatorProcess implements AutoCloseable {

  /**
   * A coordinator prints its status twice a second. One that prints none for this long is replaced.
   */
  private static final long STATUS_TIMEOUT_MILLIS = 45_000;

  private final RunFiles files;
  private final Consumer<String> messageSink;
  private final AtomicBoolean statusWriteFailed = new AtomicBoolean();
  private final Process process;
  private final Thread reader;
  private volatile long lastOutputMillis = SystemScheduler.readClockMillis();
  private volatile @Nullable RunOutcome outcome;

  /** Starts the process in a session of its own. It exits when this process does. */
  CoordinatorProcess(
      RunFiles files,
      String listenAddress,
      Map<String, String> localOptions,
      Consumer<String> messageSink)
      throws IOException {
    this.files = files;
    this.messageSink = messageSink;
    // A fleet needs the optimizing compiler for TLS. A local run has better uses for its CPU time.
    List<String> javaOptions =
        files.readManifest().usesFleet()
            ? JvmRole.COORDINATOR.listOptions()
            : JvmRole.COORDINATOR.listOptions("-XX:TieredStopAtLevel=1");
    List<String> command =
        JavaCommand.createCommand(
            javaOptions,
            List.of("coordinator", "--listen=" + listenAddress, files.directory().toString()));
    process =
        new ProcessBuilder(Commands.concatenate(List.of("setsid"), command))
            .redirectError(
                ProcessBuilder.Redirect.appendTo(
                    files.resolveLog(TestConfiguration.COORDINATOR_NAME).toFile()))
            .start();
    Commands.sendJsonLine(process, localOptions);
    reader =
        Thread.ofPlatform()
            .daemon()
            .name("coordinator-output")
            .start(
                () ->
                    process
                        .inputReader(UTF_8)
                        .lines()
                        .map(CoordinatorOutput::parseLine)
                        .forEach(this::relayOutput));
  }

  private void relayOutput(CoordinatorOutput output) {
    if (output.message() != null) {
      messageSink.accept(output.message());
    }
    if (output.status() != null) {
      lastOutputMillis = SystemScheduler.readClockMillis();
      outcome = output.status().outcome();
      tryWriteStatus(output.status());
    }
  }

  /** Reports only the first failure. A run must heal and end on a full disk too. */
  private void tryWriteStatus(RunStatus status) {
    try {
      files.writeStatus(status);
    } catch (IOException e) {
      if (!statusWriteFailed.getAndSet(true)) {
        messageSink.accept(
            "cannot write the status to "
                + files.directory()
                + ": "
                + ErrorMessages.describeError(e));
      }
    }
  }

  /** Returns whether the process has exited, after waiting for at most {@code timeout}. */
  boolean awaitExit(Duration timeout) throws InterruptedException {
    if (SystemScheduler.readClockMillis() - lastOutputMillis > STATUS_TIMEOUT_MILLIS) {
      close();
    }
    return process.waitFor(timeout) && reader.join(timeout);
  }

  int getExitCode() {
    return process.exitValue();
  }

  Optional<RunOutcome> findOutcome() {
    return Optional.ofNullable(outcome);
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }
}
