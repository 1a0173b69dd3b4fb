package io.isoproof.benchmarks.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A live checker, with which the benchmark talks as a coordinator does. One thread owns it. */
final class FollowerProcess implements AutoCloseable {
  private final Process process;
  private long maxAnomalyCount;

  FollowerProcess(
      List<String> launcher,
      Path runDirectory,
      RecorderGroup recorders,
      TestConfiguration configuration)
      throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of("follow", runDirectory.toString(), runDirectory.toString()));
    command.addAll(recorders.toArguments());
    process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    sendLine(configuration);
  }

  /** Sends {@code request}, and returns the next message of {@code replyType}. */
  <T extends CheckerMessage> T sendRequest(CheckerMessage request, Class<T> replyType)
      throws IOException {
    sendLine(request);
    for (String line = readLine(); line != null; line = readLine()) {
      CheckerMessage message = Json.MAPPER.readValue(line, CheckerMessage.class);
      if (message instanceof CheckerMessage.Progress progress) {
        maxAnomalyCount =
            Math.max(
                maxAnomalyCount, progress.anomalyCounts().values().stream().reduce(0L, Long::sum));
      }
      if (replyType.isInstance(message)) {
        return replyType.cast(message);
      }
    }
    throw new IOException("the live checker exited before it answered " + request);
  }

  /** Returns the bytes that the checker has read from and written to disks. */
  long readDiskBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "io")).stream()
        .filter(line -> line.startsWith("read_bytes:") || line.startsWith("write_bytes:"))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }

  /** Returns the most anomalies that a progress line would have shown. */
  long getMaxAnomalyCount() {
    return maxAnomalyCount;
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** The checker exits at the end of its input, so that a profiler can write its recording. */
  @Override
  public void close() throws IOException {
    process.outputWriter(UTF_8).close();
    process.onExit().join();
  }

  private @Nullable String readLine() throws IOException {
    return process.inputReader(UTF_8).readLine();
  }

  private void sendLine(Object value) throws IOException {
    process.outputWriter(UTF_8).append(Json.MAPPER.writeValueAsString(value)).append('\n').flush();
  }
}
