package io.isoproof.benchmarks.check;

import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.HistoryGenerator;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Generates small histories under {@code directory}. */
record GeneratedHistories(Path directory) {
  static final int TRANSACTION_COUNT = 60_000;

  static Trial parseTrial(Scenario scenario, String arguments) {
    CommandLine command =
        new CommandLine(new CheckBenchmark()).setCaseInsensitiveEnumValuesAllowed(true);
    // A cycle can go unlisted if a more severe one is in the same page of the checker's graph.
    int transactionCount = scenario == Scenario.EVERY_ANOMALY ? 300_000 : TRANSACTION_COUNT;
    command.parseArgs(("--transactions " + transactionCount + " " + arguments).strip().split(" "));
    return Trial.parseWithDefaults(
        command.getCommandSpec(), scenario.getDefaults(transactionCount));
  }

  static GeneratorOptions parseOptions(Scenario scenario, String arguments) {
    return parseTrial(scenario, arguments).getExpectedAnswer().options();
  }

  static List<Proof> listProofs(CheckResult result) {
    return result.proofs().values().stream().flatMap(List::stream).toList();
  }

  CheckResult checkHistory(GeneratorOptions options, ConsistencyModel model) throws IOException {
    try (HistorySource history = generateHistory(options)) {
      return Checker.check(history, CheckOptions.forModels(model).withThreadCount(2));
    }
  }

  List<RecordedTransaction> listTransactions(GeneratorOptions options) throws IOException {
    try (HistorySource history = generateHistory(options)) {
      return IntStream.range(0, history.getBlockCount())
          .mapToObj(history::readTransactions)
          .flatMap(List::stream)
          .toList();
    }
  }

  private HistorySource generateHistory(GeneratorOptions options) throws IOException {
    Path runDirectory = Files.createTempDirectory(directory, "run");
    HistoryGenerator.generateRun(options, runDirectory);
    return RunHistory.open(runDirectory);
  }
}
