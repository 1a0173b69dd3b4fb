package io.isoproof.cli;

import io.isoproof.agent.os.Heartbeat;
import io.isoproof.coordinator.host.MachineHost;
import io.isoproof.coordinator.launch.SupervisorProcess;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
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
      Heartbeat.startWriting(SupervisorProcess.resolveHeartbeat(files));
      try (var _ = new ParentWatcher(() -> RunLauncher.requestEnd(files, false))) {
        return RunLauncher.superviseRun(files);
      }
    }
    try (var _ = new ParentWatcher(() -> Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR))) {
      MachineHost.coordinateRun(files, listenAddress);
    }
    return 0;
  }
}
