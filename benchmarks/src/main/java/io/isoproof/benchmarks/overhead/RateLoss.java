package io.isoproof.benchmarks.overhead;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The fraction by which one mean rate is below another.
 *
 * @param margin two standard errors: about a 95% confidence interval, from 20 pairs upward
 */
record RateLoss(double fraction, double margin) {
  /** Compares rates that were measured in pairs, so that drift between pairs adds no error. */
  static RateLoss estimateFromPairs(double[] referenceRates, double[] rates) {
    int pairCount = rates.length;
    double referenceSum = Arrays.stream(referenceRates).sum();
    double ratio = Arrays.stream(rates).sum() / referenceSum;
    double residualVariance =
        IntStream.range(0, pairCount)
                .mapToDouble(pair -> Math.pow(rates[pair] - ratio * referenceRates[pair], 2))
                .sum()
            / (pairCount - 1);
    return new RateLoss(1 - ratio, 2 * Math.sqrt(residualVariance * pairCount) / referenceSum);
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%.1f%% +/- %.1f", 100 * fraction, 100 * margin);
  }
}
