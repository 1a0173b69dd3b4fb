package io.isoproof.agent.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs system programs to completion. */
public final class Commands {
  /**
   * Runs a supervised program in a session of its own, and without the scheduling priority that the
   * launcher gave the agent.
   */
  public static final List<String> SUPERVISED_PREFIX =
      List.of("setsid", "nice", "-n", System.getProperty("isoproof.childNiceIncrement", "0"));

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  public static final Duration DATABASE_COMMAND_TIMEOUT = Duration.ofMinutes(5);

  private Commands() {}

  /** Searches PATH, then the sbin directories, which a regular user's PATH often lacks. */
  public static Optional<String> findProgram(String name) {
    String searchPath = System.getenv().getOrDefault("PATH", "/usr/bin:/bin") + ":/usr/sbin:/sbin";
    return Stream.of(searchPath.split(":", -1))
        .map(directory -> Path.of(directory, name))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .map(file -> file.toAbsolutePath().toString())
        .findFirst();
  }

  /** Returns the path of program {@code name}, or fails with the package that provides it. */
  public static String requireProgram(String name, String packageName) throws IOException {
    return findProgram(name)
        .orElseThrow(
            () -> new IOException(name + " is not on PATH: install the package " + packageName));
  }

  public static List<String> concatenate(List<String> prefix, List<String> arguments) {
    return Stream.concat(prefix.stream(), arguments.stream()).toList();
  }

  /** Returns the standard output and error of {@code command}, and fails unless it exits with 0. */
  public static String runCommand(List<String> command) throws IOException {
    return runCommand(command, "");
  }

  public static String runCommand(List<String> command, String input) throws IOException {
    return runCommand(new ProcessBuilder(command), input);
  }

  public static String runCommand(ProcessBuilder builder, String input) throws IOException {
    return runCommand(builder, input, TIMEOUT);
  }

  /** Runs {@code builder}. Errors omit the arguments, because those may contain secrets. */
  public static String runCommand(ProcessBuilder builder, String input, Duration timeout)
      throws IOException {
    String program = builder.command().getFirst();
    Process process = builder.redirectErrorStream(true).start();
    FutureTask<String> exchange = new FutureTask<>(() -> exchangeText(process, input));
    Thread.ofPlatform().daemon().start(exchange);
    try {
      String output = exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      if (process.exitValue() != 0) {
        throw new IOException(program + " exited with code " + process.exitValue() + ": " + output);
      }
      return output;
    } catch (TimeoutException e) {
      throw new IOException(program + " did not finish within " + timeout.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      throw new IOException("Cannot read the output of " + program, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for " + program);
    } finally {
      destroyProcess(process);
    }
  }

  /** Writes {@code value} to the input of {@code process}, unless that has exited already. */
  public static void sendJsonLine(Process process, Object value) {
    PrintStream input = new PrintStream(process.getOutputStream(), true, UTF_8);
    input.println(Json.MAPPER.valueToTree(value).toString());
  }

  /** Closes the input of {@code process}, and discards buffered bytes if that has exited. */
  public static void closeInput(Process process) {
    try {
      process.getOutputStream().close();
    } catch (IOException _) {
      // The process has already closed its end.
    }
  }

  private static String exchangeText(Process process, String input)
      throws IOException, InterruptedException {
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    } catch (IOException _) {
      // The program exited without reading its input. Its exit code and output say why.
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    process.waitFor();
    return output;
  }

  /**
   * Starts a database's command with its output in {@code logFile}, which a daemon may inherit.
   *
   * @param marker as in {@link ProcessTree}
   */
  public static Process startWithLog(
      List<String> command, Path directory, Path logFile, String marker) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(concatenate(SUPERVISED_PREFIX, command));
    builder.environment().put(ProcessTree.MARKER_VARIABLE, marker);
    return builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start();
  }

  /**
   * Closes the input of {@code process}, and fails unless it exits with 0 within {@code timeout}.
   */
  public static void awaitCommand(Process process, Path logFile, Duration timeout)
      throws IOException {
    try {
      process.getOutputStream().close();
      if (!Polling.waitUntil(timeout, () -> !process.isAlive())) {
        throw createTimeoutError(timeout, logFile);
      }
      requireSuccess(process.exitValue(), logFile);
    } finally {
      destroyProcess(process);
    }
  }

  public static IOException createTimeoutError(Duration timeout, Path logFile) {
    return new IOException(
        "A node command did not finish within %d s: see %s"
            .formatted(timeout.toSeconds(), logFile));
  }

  public static void requireSuccess(int exitCode, Path logFile) throws IOException {
    if (exitCode != 0) {
      throw new IOException("A node command exited with code " + exitCode + ": see " + logFile);
    }
  }

  private static void destroyProcess(Process process) {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
    }
    process.destroyForcibly();
  }

  /** Returns {@code arguments} as text that a POSIX shell splits into the same arguments. */
  public static String quoteArguments(List<String> arguments) {
    return arguments.stream()
        .map(text -> text.matches("[\\w./:=,+-]+") ? text : "'" + text.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }
}
