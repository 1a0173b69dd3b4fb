package io.isoproof.recorder.replica;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Paces the writers of worker streams to the rate of compaction (journal/recorder-overload.md).
 * Owned by the replica's thread.
 *
 * <p>This is a token bucket whose credit accrues in proportion to the backlog's headroom. A batch
 * that has arrived is always stored, if necessary on debt. Its writer then pauses until the credit
 * covers that batch, so writers resume in the order of their batches.
 */
final class AdmissionControl {
  /** Covers a writer that resumes one tick and one round trip late. */
  private static final double BURST_NANOS = Duration.ofMillis(50).toNanos();

  /** Exceeds the probe interval, so that the next probe's reply renews a pause before it ends. */
  private static final double MAX_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Supplier<CompactionBacklog> backlog;
  private final LongSupplier timer;

  /** The value of {@code storedWeight} after each stream's last batch. */
  private final Int2LongMap requiredCreditByStream = new Int2LongOpenHashMap();

  private long storedWeight;
  private double totalCredit;
  private long updateNanos;

  AdmissionControl(Supplier<CompactionBacklog> backlog, LongSupplier timer) {
    this.backlog = backlog;
    this.timer = timer;
    updateNanos = timer.getAsLong();
    totalCredit = getCreditPerNano() * BURST_NANOS;
  }

  void addBatch(int stream, long weight) {
    accrueCredit();
    storedWeight += weight;
    requiredCreditByStream.put(stream, storedWeight);
  }

  long computePauseNanos(int stream) {
    accrueCredit();
    // Even one batch from a writer makes a peer's next segment overlap, so that it must be decoded
    // and compacted again. That would raise a lagging recorder's backlog without bound.
    if (backlog.get().countFreeLogs() == 0 && requiredCreditByStream.containsKey(stream)) {
      return (long) MAX_PAUSE_NANOS;
    }
    double debt = requiredCreditByStream.get(stream) - totalCredit;
    return debt <= 0 ? 0 : (long) Math.min(MAX_PAUSE_NANOS, debt / getCreditPerNano());
  }

  private void accrueCredit() {
    long nowNanos = timer.getAsLong();
    double creditPerNano = getCreditPerNano();
    totalCredit =
        Math.min(
            totalCredit + creditPerNano * (nowNanos - updateNanos),
            storedWeight + creditPerNano * BURST_NANOS);
    updateNanos = nowNanos;
  }

  private double getCreditPerNano() {
    return backlog.get().computeCreditPerNano();
  }
}
