package io.isoproof.benchmarks.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Plots check time against the number of indeterminate transactions. */
@Command(
    name = "timeouts",
    description = "Plots check time against the number of timed-out transactions.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    footer = {"%nExample:", "  bin/benchmark timeouts --transactions 20m --plot timeouts.svg"})
@SuppressWarnings("NullAway.Init")
public final class TimeoutBenchmark implements Callable<Integer> {
  private static final List<Double> TIMEOUT_FRACTIONS =
      List.of(0.0, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2);

  @Spec private CommandSpec command;

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      required = true,
      description = "The SVG file to write.")
  private Path plotFile;

  @Mixin(name = Trial.MIXIN_NAME)
  private Trial trial;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long transactionCount = trial.getTransactionCount();
    List<SvgPlot.Point> points = new ArrayList<>();
    for (double fraction : TIMEOUT_FRACTIONS) {
      Map<String, Object> defaults = new HashMap<>(Scenario.TIMEOUTS.getDefaults(transactionCount));
      defaults.put("--timeout-fraction", fraction);
      List<ProcessMeasurement> sorted =
          Trial.parseWithDefaults(command, defaults)
              .runTrial("timeouts-" + fraction, command.commandLine().getOut());
      if (sorted.isEmpty()) {
        throw new IllegalArgumentException("--repeats must be at least 1 for a plot");
      }
      points.add(
          new SvgPlot.Point(
              fraction * transactionCount,
              sorted.getFirst().wallSeconds(),
              sorted.get(sorted.size() / 2).wallSeconds(),
              sorted.getLast().wallSeconds()));
    }
    String title = "Check of %,d transactions (median and range)".formatted(transactionCount);
    Files.writeString(
        plotFile, new SvgPlot(title, "Timed-out transactions", "Seconds", points).renderSvg());
    return 0;
  }
}
