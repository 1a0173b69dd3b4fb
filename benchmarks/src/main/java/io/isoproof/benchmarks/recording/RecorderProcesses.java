package io.isoproof.benchmarks.recording;

import io.isoproof.agent.os.PortReservation;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The recorders of one run directory, as child processes on loopback. Confined to one thread. */
public final class RecorderProcesses implements AutoCloseable {
  static final String RUN_ID = "benchmark";

  private static final String HOST = "127.0.0.2";

  private final Path runDirectory;
  private final PortReservation ports;
  private final RecorderGroup group;
  private final long maxBytes;
  private final LaunchOptions launch;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killAll);

  /** Starts {@code recorderCount} recorders without waiting for them. */
  public RecorderProcesses(
      Path runDirectory, int recorderCount, long maxBytes, List<String> javaOptions)
      throws IOException {
    this(runDirectory, recorderCount, maxBytes, new LaunchOptions(javaOptions, null, null));
  }

  public RecorderProcesses(
      Path runDirectory, int recorderCount, long maxBytes, LaunchOptions launch)
      throws IOException {
    this.runDirectory = Files.createDirectories(runDirectory);
    this.maxBytes = maxBytes;
    this.launch = launch;
    ports = PortReservation.reservePorts(recorderCount);
    List<String> addresses =
        IntStream.range(0, recorderCount)
            .mapToObj(index -> HOST + ":" + (ports.getFirstPort() + index))
            .toList();
    group = new RecorderGroup(RUN_ID, addresses, launch.credentialsDirectory());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    for (int index = 0; index < recorderCount; index++) {
      startRecorder(index);
    }
  }

  public RecorderGroup getGroup() {
    return group;
  }

  public Path getDirectory(int index) {
    return runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY).resolve("r" + index);
  }

  public Process getProcess(int index) {
    return Objects.requireNonNull(processes.get(index), () -> "recorder " + index + " is stopped");
  }

  public void startRecorder(int index) throws IOException {
    RecorderConfiguration configuration =
        new RecorderConfiguration(group, index, getDirectory(index), maxBytes, ClockFault.NONE);
    Path outputFile = runDirectory.resolve("recorder-" + index + ".txt");
    processes.put(
        index,
        new ProcessBuilder(
                launch.createCommand(index, launch.javaOptions(), configuration.toArguments()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
            .start());
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killRecorder(int index) {
    getProcess(index).destroyForcibly().onExit().join();
    processes.remove(index);
  }

  /** Returns the processor time that the running recorders have used, in total. */
  Duration getCpuTime() {
    return processes.values().stream()
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    killAll();
    ports.close();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void killAll() {
    processes.keySet().forEach(this::killRecorder);
  }
}
