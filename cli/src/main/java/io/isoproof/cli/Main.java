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
    CommandLine commandLine = new CommandLine(new Main());
    for (String name : COMMAND_NAMES) {
      Class<?> command =
          Class.forName(Main.class.getModule(), "io.isoproof.cli." + name + "Command");
      if (command != null) {
        commandLine.addSubcommand(command);
      }
    }
    commandLine.setCaseInsensitiveEnumValuesAllowed(true);
    commandLine.setExecutionExceptionHandler(
        (exception, command, _) -> reportException(exception, command));
    System.exit(commandLine.execute(arguments));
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
