package io.isoproof.databases.external;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.api.support.LineSplitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A shell command that exchanges lines on its standard streams. Each stream has a thread of its
 * own, so no caller blocks on a pipe. Thread-safe.
 */
final class LineProcess {

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);
  private static final byte[] END_OF_INPUT = {};

  private final Process process;
  private final BlockingQueue<byte[]> inputLines = new LinkedBlockingQueue<>();

  /** Receives the process's output on the threads that read it. */
  interface Listener {
    void acceptOutputLine(String line);

    void acceptErrorLine(String line);

    /** Reports that the process is no longer usable. It may be called more than once. */
    void acceptFailure(String reason);
  }

  /**
   * The process stays in this process's session, so an agent's kill of that session includes it.
   */
  LineProcess(String command, Map<String, String> variables) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", command);
    builder.environment().putAll(variables);
    process = builder.start();
  }

  void startThreads(Listener listener) {
    Thread.Builder threads = Thread.ofPlatform().daemon().name("client-program-" + process.pid());
    threads.start(this::writeLines);
    Thread outputReader =
        threads.start(
            () ->
                readLines(
                    process.getInputStream(),
                    new LineSplitter(
                        listener::acceptOutputLine,
                        () -> new ReplyAbbreviator(listener::acceptOutputLine)),
                    listener));
    Thread errorReader =
        threads.start(
            () ->
                readLines(
                    process.getErrorStream(),
                    new LineSplitter(listener::acceptErrorLine),
                    listener));
    Thread.startVirtualThread(() -> reportExit(List.of(outputReader, errorReader), listener));
  }

  /** Queues {@code line}, which is not empty and has no line break. */
  void writeLine(byte[] line) {
    inputLines.add(line);
  }

  private void writeLines() {
    try (OutputStream input = process.getOutputStream()) {
      for (byte[] line = inputLines.take(); line.length > 0; line = inputLines.take()) {
        input.write(line);
        input.write('\n');
        if (inputLines.isEmpty()) {
          input.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The process has closed its input. Its exit or a timeout reports that.
    }
  }

  /** Unlike {@code BufferedReader.readLine}, this has a limit on the length of a line. */
  private static void readLines(InputStream stream, LineSplitter lines, Listener listener) {
    try (stream;
        lines) {
      stream.transferTo(lines);
    } catch (IOException e) {
      listener.acceptFailure("has unreadable output: " + ErrorMessages.describeError(e));
    }
  }

  private void reportExit(List<Thread> readers, Listener listener) {
    try {
      int exitCode = process.waitFor();
      for (Thread reader : readers) {
        reader.join(EXIT_TIMEOUT); // A surviving child may keep the pipe open.
      }
      listener.acceptFailure("exited with code " + exitCode);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes the standard input, and kills the process unless it exits in time. */
  void stopProcess() {
    inputLines.add(END_OF_INPUT);
    process
        .onExit()
        .completeOnTimeout(process, EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    killProcess();
  }

  /** Kills the process and its descendants. */
  void killProcess() {
    List<ProcessHandle> descendants =
        process.isAlive() ? process.descendants().toList() : List.of();
    process.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    inputLines.add(END_OF_INPUT);
  }
}
