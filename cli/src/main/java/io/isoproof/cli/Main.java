package io.isoproof.cli;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Entry point of every Isoproof command. */
@Command(
    name = "isoproof",
    description = "Tests whether a clustered database keeps its isolation level under faults.",
    footer = {
      "",
      "Examples:",
      "  isoproof run --duration 30s",
      "  isoproof run --bug lost-update --fail-fast",
      "  isoproof check --consistency-models snapshot-isolation history.edn",
      "  isoproof COMMAND --help"
    },
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT,
    exitCodeOnInvalidInput = ExitCode.BAD_INPUT)
public final class Main {
  static final String OUTPUT_ERROR = "cannot write to standard output";

  private static final List<Class<?>> COMMANDS =
      List.of(
          RunCommand.class,
          CampaignCommand.class,
          CompareCommand.class,
          ShrinkCommand.class,
          CheckCommand.class,
          VerifyCommand.class,
          ReportCommand.class,
          ExplainCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          ConformanceCommand.class,
          AgentCommand.class,
          RecorderCommand.class,
          CredentialsCommand.class,
          DoctorCommand.class,
          StatusCommand.class,
          StopCommand.class,
          HealCommand.class,
          FetchCommand.class,
          CompletionCommand.class,
          WorkerCommand.class,
          CoordinatorCommand.class,
          ChildCommand.class,
          FollowCommand.class);

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"isoproof " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    // The JVM's own exit code for an uncaught error is 1, which would read as an invalid history.
    int exitCode = ExitCode.INTERNAL_ERROR;
    try {
      LauncherWatcher.startWatching();
      exitCode = executeCommand(arguments);
    } catch (RuntimeException | Error e) {
      e.printStackTrace(System.err);
    } finally {
      System.exit(ExitCode.addOffset(exitCode));
    }
  }

  private static int executeCommand(String[] arguments) {
    CommandLine commandLine = createCommandLine(arguments.length == 0 ? "" : arguments[0]);
    // Unlike picocli's default writer, this one reports the errors of System.out.
    commandLine.setOut(new PrintWriter(System.out, true, System.out.charset()));
    CommandLine.IParameterExceptionHandler usagePrinter =
        commandLine.getParameterExceptionHandler();
    commandLine.setParameterExceptionHandler(
        (exception, _) -> {
          int exitCode = usagePrinter.handleParseException(exception, arguments);
          if (exception.getCommandLine().getCommand() instanceof CheckCommand) {
            CheckCommand.handleUsageError(Arrays.copyOfRange(arguments, 1, arguments.length));
          }
          return exitCode;
        });
    int exitCode = commandLine.execute(arguments);
    if (commandLine.getOut().checkError()) {
      System.err.println("isoproof: " + OUTPUT_ERROR);
    }
    return ExitCode.accountForOutputError(exitCode);
  }

  /** Loads only the subcommand called {@code commandName}, if there is one, to start faster. */
  static CommandLine createCommandLine(String commandName) {
    CommandLine commandLine = new CommandLine(new Main());
    List<Class<?>> matches =
        COMMANDS.stream()
            .filter(command -> command.getAnnotation(Command.class).name().equals(commandName))
            .toList();
    (matches.isEmpty() ? COMMANDS : matches).forEach(commandLine::addSubcommand);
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
