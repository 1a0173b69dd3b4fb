package io.isoproof.benchmarks.check;

import static java.util.stream.Collectors.joining;

import io.isoproof.proof.AnomalyType;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/** Named sets of option defaults. Distances scale with the transaction count. */
enum Scenario {
  STANDARD,
  APPENDS_256,
  FEW_KEYS,
  EVERY_ANOMALY,
  DISTANT_CYCLE,
  LONG_CYCLE,
  /** Stale snapshots join legal write skew into one giant strongly connected component. */
  WRITE_SKEW,
  BROKEN_DATABASE,
  STALE_NODE,
  LOST_KEY,
  WIPE,
  TIMEOUTS,
  PERMANENT_KEYS,
  LONG_LISTS,
  LARGE_TRANSACTIONS,
  SPARSE_KEYS,
  /** A run of 800 workers, in which faults cause timeouts and failed retirement reads. */
  NIGHT,
  /** As in a history from Jepsen, nothing reads a key after it retires. */
  NO_FINAL_READS,
  MANY_KEYS;

  /** Returns the default value of each option that this scenario sets. */
  Map<String, Object> getDefaults(long transactionCount) {
    return switch (this) {
      case STANDARD -> Map.of();
      case APPENDS_256 -> Map.of("--appends-per-key", 256);
      case FEW_KEYS -> Map.of("--workers", 8, "--live-keys", 10);
      // Ordinary write skew would displace the planted G2 cycles with predicate edges.
      case EVERY_ANOMALY ->
          Map.of(
              "--isolation",
              "serializable",
              "--plant",
              Arrays.stream(AnomalyType.values()).map(AnomalyType::toString).collect(joining(",")),
              "--consistency-model",
              "strict-serializable");
      case DISTANT_CYCLE ->
          Map.of("--plant", "G-single-item", "--plant-spacing", transactionCount / 20 * 19);
      case LONG_CYCLE ->
          Map.of(
              "--plant",
              "G-single-item",
              "--cycle-length",
              100,
              "--plant-spacing",
              transactionCount / 200);
      case WRITE_SKEW ->
          Map.of("--plant", "G-nonadjacent-item", "--stale-fraction", 0.5, "--staleness", 5_000);
      case BROKEN_DATABASE -> Map.of("--isolation", "broken", "--plant", "G0");
      case STALE_NODE ->
          Map.of(
              "--stale-fraction",
              1.0 / 9,
              "--staleness",
              transactionCount / 20,
              "--consistency-model",
              "strong-session-snapshot-isolation");
      case LOST_KEY -> Map.of("--data-loss", "key");
      case WIPE -> Map.of("--data-loss", "wipe");
      case TIMEOUTS ->
          Map.of(
              "--timeout-fraction",
              0.1,
              "--late-fraction",
              0.1,
              "--lateness",
              transactionCount / 5);
      case PERMANENT_KEYS -> Map.of("--permanent-keys", 10_000, "--permanent-fraction", 0.1);
      case LONG_LISTS -> Map.of("--permanent-keys", 4, "--permanent-fraction", 0.004);
      case LARGE_TRANSACTIONS -> Map.of("--max-operations", 64, "--read-fraction", 0.9);
      case SPARSE_KEYS -> Map.of("--sparse", true);
      case NIGHT ->
          Map.of(
              "--workers",
              800,
              "--live-keys",
              20_000,
              "--retirement-reads",
              0.8,
              "--timeout-fraction",
              0.003);
      case NO_FINAL_READS ->
          Map.of("--live-keys", 20_000, "--retirement-reads", 0, "--omit-sweep", true);
      case MANY_KEYS -> Map.of("--workers", 10_000, "--live-keys", 250_000);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
