package io.isoproof.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Entry point of every Isoproof command. */
@Command(
    name = "isoproof",
    description = "Tests whether a clustered database keeps its isolation level under faults.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    exitCodeOnInvalidInput = ExitCode.BAD_INPUT)
public final class Main {
  private static final List<String> COMMAND_NAMES =
      List.of(
          "Run",
          "Check",
          "Verify",
          "Report",
          "Export",
          "Import",
          "Conformance",
          "Agent",
          "Recorder",
          "Credentials",
          "Doctor",
          "Status",
          "Stop",
          "Heal",
          "Fetch",
          "Worker",
          "Coordinator",
          "Follow");

  private Main() {}

  public static void main(String[] arguments) {
    // The JVM's own exit code for an uncaught error is 1, which would read as an invalid history.
    int exitCode = ExitCode.INTERNAL_ERROR;
    try {
      exitCode = createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
    } catch (RuntimeException | Error e) {
      e.printStackTrace(System.err);
    } finally {
      System.exit(exitCode);
    }
  }

  /** Loads only the subcommand called {@code commandName}, if there is one, to start faster. */
  private static CommandLine createCommandLine(String commandName) {
    CommandLine commandLine = new CommandLine(new Main());
    List<String> matches = COMMAND_NAMES.stream().filter(commandName::equalsIgnoreCase).toList();
    for (String name : matches.isEmpty() ? COMMAND_NAMES : matches) {
      Class<?> command =
          Class.forName(Main.class.getModule(), "io.isoproof.cli." + name + "Command");
      if (command != null) {
        commandLine.addSubcommand(command);
      }
    }
    commandLine.setCaseInsensitiveEnumValuesAllowed(true);
    commandLine.setExecutionExceptionHandler(
        (exception, command, _) -> reportException(exception, command));
    return commandLine;
  }

  private static int reportException(Exception exception, CommandLine command) {
    if (exception instanceof BadInputException) {
      command.getErr().println("isoproof: " + exception.getMessage());
      return ExitCode.BAD_INPUT;
    }
    exception.printStackTrace(command.getErr());
    return ExitCode.INTERNAL_ERROR;
  }
}
