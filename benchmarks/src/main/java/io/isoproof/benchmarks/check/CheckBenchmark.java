package io.isoproof.benchmarks.check;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times the check command on generated histories. */
@Command(
    name = "check",
    description =
        "Generates a history, times the whole check process, and fails if its answer is wrong.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    footer = {
      "%nExamples:",
      "  bin/benchmark check --transactions 360m --check-options='--memory 8g'",
      "  bin/benchmark check --transactions 20m --plant G0,lost-write",
      "  bin/benchmark check --transactions 20m --format edn",
      "  bin/benchmark check --transactions 20m --all-scenarios"
    })
@SuppressWarnings("NullAway.Init")
public final class CheckBenchmark implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "standard",
      description = "Sets defaults for the other options: ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios;

  @Option(names = "--all-scenarios", description = "Run every scenario.")
  private boolean allScenarios;

  @Mixin(name = Trial.MIXIN_NAME)
  private Trial trial;

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (Scenario scenario : allScenarios ? List.of(Scenario.values()) : scenarios) {
      Trial.parseWithDefaults(command, scenario.getDefaults(trial.getTransactionCount()))
          .runTrial(scenario.toString(), command.commandLine().getOut());
    }
    return 0;
  }
}
