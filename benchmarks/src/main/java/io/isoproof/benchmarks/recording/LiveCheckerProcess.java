package io.isoproof.benchmarks.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A live checker on one recorder's cores. Confined to one thread. */
final class LiveCheckerProcess implements AutoCloseable {
  /** The heap that an agent gives the checker on a machine with 4 GiB. */
  private static final List<String> JAVA_OPTIONS = JvmRole.LIVE_CHECKER.listOptions("-Xmx2g");

  private final Path outputFile;
  private final Process process;

  /** Starts the checker in the new {@code directory}. */
  LiveCheckerProcess(Path directory, LaunchOptions launch, RecorderProcesses recorders, int index)
      throws IOException {
    String path = Files.createDirectories(directory).toString();
    List<String> arguments = new ArrayList<>(List.of("follow", path, path));
    arguments.addAll(recorders.getGroup().toArguments());
    outputFile = directory.resolve("output.jsonl");
    process =
        new ProcessBuilder(launch.createCommand(index, JAVA_OPTIONS, arguments))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .redirectOutput(outputFile.toFile())
            .start();
    TestConfiguration configuration = new TestFileParser().parseTestFile(null).configuration();
    Writer input = process.outputWriter(UTF_8);
    input.write(Json.MAPPER.writeValueAsString(configuration) + "\n");
    input.flush();
  }

  @Override
  public void close() throws IOException {
    if (!process.isAlive()) {
      throw new IllegalStateException("The live checker exited with code " + process.exitValue());
    }
    process
        .info()
        .totalCpuDuration()
        .ifPresent(
            time -> System.out.printf("live checker: %.1f s of CPU%n", time.toMillis() / 1e3));
    process.destroyForcibly().onExit().join();
    long analyzedCount = 0;
    for (String line : Files.readAllLines(outputFile)) {
      if (Json.MAPPER.readValue(line, CheckerMessage.class)
          instanceof CheckerMessage.Progress progress) {
        analyzedCount = progress.analyzedCount();
      }
    }
    System.out.printf("live checker: %d transactions analyzed%n", analyzedCount);
  }
}
