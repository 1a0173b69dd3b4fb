package io.isoproof.recorder.replica;

/**
 * The logs that await compaction, in the unit of {@link io.isoproof.history.batch.Batch#getWeight}.
 *
 * @param weightLimit the weight at which writers have to stop
 */
public record CompactionBacklog(long weight, long weightLimit) {
  public long getHeadroom() {
    return Math.max(0, weightLimit - weight);
  }

  int getPercentage() {
    return (int) Math.min(100, 100 * weight / weightLimit);
  }
}
