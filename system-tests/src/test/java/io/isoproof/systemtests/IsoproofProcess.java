package io.isoproof.systemtests;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A {@code bin/isoproof} process whose output goes to files. Owned by the test's thread. */
public final class IsoproofProcess implements AutoCloseable {
  public static final Path HOME = Path.of(System.getProperty("isoproof.home"));

  /** Only a hung process reaches this, also on a busy machine with 2 cores. */
  private static final Duration TIMEOUT = Duration.ofMinutes(6);

  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  /** The exit code and the output of a process that has ended. */
  public record Result(int exitCode, String standardOutput, String standardError) {}

  private IsoproofProcess(ProcessBuilder builder, Path directory) throws IOException {
    outputFile = Files.createTempFile(directory, "stdout", ".txt");
    errorFile = Files.createTempFile(directory, "stderr", ".txt");
    builder.environment().put("ISOPROOF_SKIP_BUILD", "1");
    process =
        builder
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
  }

  /** Returns a builder for the launcher, to which a test may add an environment or a prefix. */
  public static ProcessBuilder createBuilder(Object... arguments) {
    return new ProcessBuilder(
        Stream.concat(Stream.of(HOME.resolve("bin/isoproof")), Stream.of(arguments))
            .map(String::valueOf)
            .toArray(String[]::new));
  }

  public static IsoproofProcess startProcess(Path directory, ProcessBuilder builder)
      throws IOException {
    return new IsoproofProcess(builder, directory);
  }

  /** Starts a command with {@code directory} as its working directory. */
  public static IsoproofProcess startCommand(Path directory, Object... arguments)
      throws IOException {
    return startProcess(directory, createBuilder(arguments));
  }

  /** Runs a command to completion. */
  public static Result runCommand(Path directory, Object... arguments)
      throws IOException, InterruptedException {
    try (IsoproofProcess process = startCommand(directory, arguments)) {
      return process.awaitResult();
    }
  }

  /** Polls {@code condition}, and fails the test if it stays false. */
  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("timeout of " + TIMEOUT + " while waiting until " + description);
      }
      Thread.sleep(50);
    }
  }

  public Process getProcess() {
    return process;
  }

  /** Omits the line with which each JVM announces the options that bin/test has set. */
  public String readStandardError() {
    return readFile(errorFile).replaceAll("(?m)^Picked up JAVA_TOOL_OPTIONS: .*\n", "");
  }

  public Result awaitResult() throws InterruptedException {
    if (!process.waitFor(TIMEOUT)) {
      throw new AssertionError("no exit within " + TIMEOUT + ":\n" + readStandardError());
    }
    return new Result(process.exitValue(), readFile(outputFile), readStandardError());
  }

  /** Kills the process and its descendants, if they still run. */
  @Override
  public void close() {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
