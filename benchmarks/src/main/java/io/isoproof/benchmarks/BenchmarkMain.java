package io.isoproof.benchmarks;

import io.isoproof.benchmarks.check.CheckBenchmark;
import io.isoproof.benchmarks.check.LiveBenchmark;
import io.isoproof.benchmarks.check.TimeoutBenchmark;
import io.isoproof.benchmarks.history.CompressionBenchmark;
import io.isoproof.benchmarks.history.HistoryReadBenchmark;
import io.isoproof.benchmarks.overhead.ExternalProtocolBenchmark;
import io.isoproof.benchmarks.overhead.RecordingCostBenchmark;
import io.isoproof.benchmarks.recording.RecordingBenchmark;
import io.isoproof.benchmarks.sweep.SweepBenchmark;
import io.isoproof.benchmarks.witness.comparison.WitnessCommand;
import io.isoproof.cli.ExitCode;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Entry point of {@code bin/benchmark}. */
@Command(
    name = "benchmark",
    description = "Measures Isoproof.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    exitCodeOnInvalidInput = ExitCode.BAD_INPUT,
    subcommands = {
      CheckBenchmark.class,
      LiveBenchmark.class,
      RecordingBenchmark.class,
      RecordingCostBenchmark.class,
      SweepBenchmark.class,
      ExternalProtocolBenchmark.class,
      TimeoutBenchmark.class,
      HistoryReadBenchmark.class,
      CompressionBenchmark.class,
      WitnessCommand.class,
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarkMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, command, _) -> reportException(exception, command))
            .execute(arguments));
  }

  private static int reportException(Exception exception, CommandLine command) throws Exception {
    if (exception instanceof IllegalArgumentException) {
      command.getErr().println("benchmark: " + exception.getMessage());
      return ExitCode.BAD_INPUT;
    }
    throw exception;
  }
}
