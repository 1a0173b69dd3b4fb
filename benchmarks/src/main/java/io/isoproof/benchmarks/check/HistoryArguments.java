package io.isoproof.benchmarks.check;

import io.isoproof.benchmarks.generator.DataLoss;
import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.Isolation;
import io.isoproof.proof.AnomalyType;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The command-line options that determine a history. The defaults are the standard workload. */
final class HistoryArguments {
  private static final int DEFAULT_WORKER_COUNT = 400;
  private static final FixedShape STANDARD = FixedShape.createStandard(DEFAULT_WORKER_COUNT);
  private static final long MIN_TRANSACTION_COUNT = 20_000;

  @Option(
      names = "--transactions",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Transactions before the final sweep, such as 240k, 20m or 3.6b.")
  private long transactionCount = 1_000_000;

  @Option(names = "--seed", description = "Seed of the simulation.")
  private long seed = 1;

  @Option(names = "--workers", description = "Concurrent workers.")
  private int workerCount = DEFAULT_WORKER_COUNT;

  @Option(names = "--streams", description = "Worker processes, each with its own clock.")
  private int streamCount = 8;

  @Option(names = "--live-keys", description = "Keys in use at a time.")
  private int liveKeyCount = STANDARD.liveKeyCount();

  @Option(names = "--key-distribution", description = "zipf, exponential or uniform.")
  private KeyDistribution keyDistribution = STANDARD.keyDistribution();

  @Option(names = "--appends-per-key", description = "Mean append attempts before a key retires.")
  private int appendsPerKey = STANDARD.appendsPerKey();

  @Option(names = "--max-operations", description = "Most micro-operations in a transaction.")
  private int maxOperationCount = STANDARD.maxOperationCount();

  @Option(names = "--read-fraction", description = "Fraction of micro-operations that are reads.")
  private double readFraction = STANDARD.readFraction();

  @Option(names = "--permanent-keys", description = "Additional keys that never retire.")
  private int permanentKeyCount;

  @Option(
      names = "--permanent-fraction",
      description = "Fraction of micro-operations on those keys.")
  private double permanentFraction;

  @Option(names = "--sparse", description = "Spread keys and elements over all 64 bits.")
  private boolean sparse;

  @Option(
      names = "--retirement-reads",
      description = "Fraction of retired keys that are read before the final sweep.")
  private double retirementReadFraction = 1;

  @Option(names = "--omit-sweep", description = "End the history without the final sweep.")
  private boolean omitsSweep;

  @Option(
      names = "--isolation",
      description = "Of the simulated database: serializable, snapshot or broken.")
  private Isolation isolation = Isolation.SNAPSHOT;

  @Option(
      names = "--data-loss",
      description =
          "What the database loses: none, key (one old key) or wipe (all data, half-way).")
  private DataLoss dataLoss = DataLoss.NONE;

  @Option(
      names = "--stale-fraction",
      description = "Fraction of transactions with a stale snapshot.")
  private double staleFraction;

  @Option(names = "--staleness", description = "Age of a stale snapshot, in transactions.")
  private long staleness = 1_000_000;

  @Option(
      names = "--timeout-fraction",
      description = "Fraction of transactions that time out, up to 0.5.")
  private double timeoutFraction = 0.001;

  @Option(
      names = "--late-fraction",
      description = "Fraction of timed-out requests that execute late.")
  private double lateFraction;

  @Option(names = "--lateness", description = "Delay of those requests, in transactions.")
  private long lateness = 1_000_000;

  @Option(
      names = "--plant",
      paramLabel = "TYPE",
      split = ",",
      description = "Anomalies to plant, such as G0,lost-write.")
  private List<String> plantedTypes = new ArrayList<>();

  @Option(
      names = "--cycle-length",
      description = "Least number of transactions in a planted cycle.")
  private int minCycleLength = 2;

  @Option(
      names = "--plant-spacing",
      description =
          "Transactions between those of a planted anomaly. A real-time edge needs about 5 for each worker.")
  private long plantSpacing = 3_000;

  long getTransactionCount() {
    return transactionCount;
  }

  GeneratorOptions toGeneratorOptions() {
    if (transactionCount < MIN_TRANSACTION_COUNT || workerCount < 1 || streamCount < 1) {
      throw new IllegalArgumentException(
          "--transactions must be at least "
              + MIN_TRANSACTION_COUNT
              + ", and --workers and --streams at least 1");
    }
    return new GeneratorOptions(
        seed,
        transactionCount,
        workerCount,
        Math.min(streamCount, workerCount),
        FixedShape.createCustom(
            STANDARD.minOperationCount(),
            maxOperationCount,
            readFraction,
            liveKeyCount,
            keyDistribution,
            keyDistribution.getDefaultSkew(),
            appendsPerKey),
        new GeneratorOptions.Keys(
            permanentKeyCount, permanentKeyCount == 0 ? 0 : permanentFraction, sparse),
        new GeneratorOptions.FinalReads(retirementReadFraction, !omitsSweep),
        isolation,
        dataLoss,
        new GeneratorOptions.Delay(staleFraction, staleness),
        timeoutFraction,
        new GeneratorOptions.Delay(lateFraction, lateness),
        new GeneratorOptions.Planting(
            plantedTypes.stream().map(HistoryArguments::parseType).toList(),
            minCycleLength,
            plantSpacing));
  }

  private static AnomalyType parseType(String name) {
    return AnomalyType.findByName(name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown anomaly type '"
                        + name
                        + "'; expected one of "
                        + List.of(AnomalyType.values())));
  }
}
