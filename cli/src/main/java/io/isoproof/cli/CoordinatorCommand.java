package io.isoproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.protocol.CoordinatorLaunch;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.coordinator.host.MachineHost;
import io.isoproof.coordinator.launch.CellSupervisor;
import io.isoproof.coordinator.launch.SupervisorProcess;
import io.isoproof.run.state.RunFiles;
import io.isoproof.transport.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Map;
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

  @Option(
      names = "--cell",
      description = "Runs the supervisor of a cell's coordinator, for an agent.")
  boolean supervisesCell;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunFiles files = new RunFiles(directory);
    String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (line == null) {
      throw new BadInputException("expected the plugin's local options on standard input");
    }
    if (supervisesCell) {
      Heartbeat.startWriting(directory.resolve(CoordinatorState.HEARTBEAT_FILE));
      new CellSupervisor(files, Json.MAPPER.readValue(line, CoordinatorLaunch.class))
          .superviseCell();
      return 0;
    }
    Map<String, String> localOptions = Json.MAPPER.readerForMapOf(String.class).readValue(line);
    if (listenAddress == null) {
      Heartbeat.startWriting(SupervisorProcess.resolveHeartbeat(files));
      try (var _ = new ParentWatcher(() -> RunLauncher.requestEnd(files, false))) {
        return RunLauncher.superviseRun(files, localOptions);
      }
    }
    try (var _ = new ParentWatcher(() -> Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR))) {
      MachineHost.coordinateRun(files, listenAddress, localOptions);
    }
    return 0;
  }
}
