package io.isoproof.checker;

import io.isoproof.history.HistorySource;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Runs the checker with sizes so small that a history of a few transactions is split among threads,
 * pages and partitions, which the default sizes would never do.
 */
public final class RandomlyTunedChecker {
  private RandomlyTunedChecker() {}

  /** Runs a default, a tuned or a tuned live check, depending on {@code seed}. */
  public static CheckResult checkHistory(HistorySource history, CheckOptions options, long seed) {
    return switch (Math.floorMod(seed, 3)) {
      case 0 -> Checker.check(history, options);
      case 1 -> Histories.checkWithTuning(history, options, createTuning(seed));
      default ->
          Histories.checkWithTuning(new GrowingHistory(history), options, createTuning(seed));
    };
  }

  static Tuning createTuning(long seed) {
    SplittableRandom random = new SplittableRandom(seed).split();
    return new Tuning(
        random.nextInt(1, 4),
        random.nextInt(20),
        random.nextInt(1, 9),
        random.nextInt(4),
        random.nextInt(4),
        random.nextInt(2),
        random.nextInt(1, 8),
        random.nextInt(1, 5),
        // With a poll interval, most interim searches cover only the built pages.
        Duration.ofNanos(random.nextInt(2)));
  }
}
