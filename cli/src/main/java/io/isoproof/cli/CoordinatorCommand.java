package io.isoproof.cli;

import io.isoproof.coordinator.run.Coordinator;
import io.isoproof.coordinator.status.RunFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "coordinator",
    hidden = true,
    description = "Runs a child process of 'isoproof run'.")
final class CoordinatorCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN")
  Path directory = Path.of("");

  @Option(
      names = "--listen",
      description = "Runs the coordinator itself. Without it, runs the coordinator's supervisor.")
  @Nullable String listenAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunFiles files = new RunFiles(directory);
    if (listenAddress == null) {
      runOnParentExit(() -> RunLauncher.requestStop(files));
      return RunLauncher.superviseRun(files);
    }
    runOnParentExit(() -> Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR));
    Coordinator.coordinateRun(files, listenAddress);
    return 0;
  }

  /** The parent holds the other end of standard input, which therefore ends when it exits. */
  private static void runOnParentExit(Runnable action) {
    Thread.ofPlatform()
        .daemon()
        .name("parent-watcher")
        .start(
            () -> {
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              } finally {
                action.run();
              }
            });
  }
}
