package io.isoproof.agent.custom;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.core.fault.CommandFaultDeclaration;
import io.isoproof.core.fault.FaultCommand;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the shell commands of a kind of fault that a user defines. */
public final class CommandFault extends CommandFaultDeclaration {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int QUOTED_LINE_COUNT = 3;
  private static final int MAX_QUOTED_LINE_LENGTH = 500;

  private record Result(String optionName, int exitCode, String output) {
    String formatDescription() {
      return "%s exited with code %d%s"
          .formatted(optionName, exitCode, output.isEmpty() ? "" : ": " + output);
    }

    String requireSuccess() throws IOException {
      if (exitCode != 0) {
        throw new IOException(formatDescription());
      }
      return formatDescription();
    }
  }

  public CommandFault(String kind, FaultEffect effect, Map<String, String> localOptions) {
    super(kind, effect, localOptions);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    String evidence =
        switch (getEffect()) {
          case STOPS_NODE ->
              ("kill".equals(context.getParameters().get(STOP.name()))
                      ? context.killNode()
                      : context.stopNode())
                  + ", ";
          case SUSPENDS_NODE -> context.suspendNode() + ", ";
          case IMPAIRS_NODE, REMOVES_NODE, IMPAIRS_LINKS -> "";
        };
    evidence += runCommand(FaultCommand.APPLY, context).requireSuccess();
    return hasCommand(FaultCommand.CONFIRM)
        ? evidence + ", " + runCommand(FaultCommand.CONFIRM, context).requireSuccess()
        : evidence;
  }

  @Override
  public Optional<String> findLostEffect(FaultContext context) {
    try {
      return hasCommand(FaultCommand.CONFIRM)
          ? Optional.of(runCommand(FaultCommand.CONFIRM, context))
              .filter(result -> result.exitCode() != 0)
              .map(Result::formatDescription)
          : Optional.empty();
    } catch (IOException | InterruptedException _) {
      return Optional.empty(); // That is no evidence.
    }
  }

  @Override
  public String undoFault(FaultContext context) throws IOException, InterruptedException {
    return runCommand(FaultCommand.HEAL, context).requireSuccess();
  }

  private Result runCommand(FaultCommand command, FaultContext context)
      throws IOException, InterruptedException {
    String optionName = command.formatOptionName(getName());
    if (!hasCommand(command)) {
      throw new IOException("the local option " + optionName + " is not set");
    }
    ProcessBuilder builder =
        new ProcessBuilder(
                Commands.concatenate(
                    Commands.SUPERVISED_PREFIX, List.of("sh", "-c", getCommand(command))))
            .directory(Files.createDirectories(context.getDirectory()).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true);
    builder.environment().putAll(context.getEnvironment());
    Process process = builder.start();
    try {
      String output = readLastLines(process);
      return new Result(optionName, process.exitValue(), output);
    } finally {
      if (process.isAlive()) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
    }
  }

  /**
   * Never blocks in a read, because a background process can keep the pipe open. A long line is
   * left out and not cut, because a part of a secret could not be redacted.
   */
  private static String readLastLines(Process process) throws IOException, InterruptedException {
    Deque<String> lines = new ArrayDeque<>();
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    InputStream output = process.getInputStream();
    for (boolean hasExited = false; !hasExited; ) {
      hasExited = process.waitFor(POLL_INTERVAL);
      for (byte value : output.readNBytes(output.available())) {
        if (value == '\n') {
          addLine(lines, line);
        } else if (line.size() <= MAX_QUOTED_LINE_LENGTH) {
          line.write(value);
        }
      }
    }
    addLine(lines, line);
    return String.join(" | ", lines);
  }

  private static void addLine(Deque<String> lines, ByteArrayOutputStream line) {
    String text =
        line.size() > MAX_QUOTED_LINE_LENGTH ? "[a long line]" : line.toString(UTF_8).strip();
    line.reset();
    if (!text.isEmpty()) {
      lines.add(text);
    }
    if (lines.size() > QUOTED_LINE_COUNT) {
      lines.removeFirst();
    }
  }
}
