package io.isoproof.benchmarks.generator;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A shifted exponential distribution with rare outliers, sampled from a table of its quantiles. */
final class Latencies {
  private static final int QUANTILE_COUNT = 2048;
  private static final int OUTLIER_INTERVAL = 512;
  private static final int OUTLIER_FACTOR = 16;
  private static final double[] FACTORS =
      IntStream.range(0, QUANTILE_COUNT).mapToDouble(Latencies::computeFactor).toArray();

  private Latencies() {}

  static long drawMicros(SplittableRandom random, int meanMicros) {
    return (long) (meanMicros * FACTORS[random.nextInt(QUANTILE_COUNT)]);
  }

  private static double computeFactor(int index) {
    double factor = (1 - StrictMath.log((index + 0.5) / QUANTILE_COUNT)) / 2;
    return index % OUTLIER_INTERVAL == OUTLIER_INTERVAL / 2 ? OUTLIER_FACTOR * factor : factor;
  }
}
