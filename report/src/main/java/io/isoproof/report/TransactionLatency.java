package io.isoproof.report;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.Latency;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** The latency of a typical second of the workload: the median of each second's percentile. */
public record TransactionLatency(long p50Micros, long p99Micros) {
  static Optional<TransactionLatency> summarizeSamples(List<MetricsSample> samples) {
    List<Latency> latencies =
        samples.stream()
            .map(MetricsSample::transactionLatency)
            .filter(latency -> !latency.equals(Latency.UNMEASURED))
            .toList();
    return latencies.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new TransactionLatency(
                computeMedian(latencies, Latency::p50Micros),
                computeMedian(latencies, Latency::p99Micros)));
  }

  TransactionLatency computeMaxima(TransactionLatency other) {
    return new TransactionLatency(
        Math.max(p50Micros, other.p50Micros), Math.max(p99Micros, other.p99Micros));
  }

  private static long computeMedian(List<Latency> latencies, ToLongFunction<Latency> percentile) {
    return latencies.stream().mapToLong(percentile).sorted().toArray()[latencies.size() / 2];
  }
}
