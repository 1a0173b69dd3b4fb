package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/** The values of the plugin option {@code bug}. */
public enum Bug {
  NONE,
  LOST_UPDATE,
  READ_SKEW,
  LONG_FORK,
  DIRTY_READ,
  STALE_READ,
  LOST_WRITE,
  SKIPPED_FSYNC,
  PHANTOM,
  STALE_INDEX,
  EXPIRED_SNAPSHOT;

  public static Bug parseOptionValue(String value) {
    return Arrays.stream(values())
        .filter(bug -> bug.getOptionValue().equalsIgnoreCase(value))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "database option 'bug' has an unknown value: '" + value + "'"));
  }

  /** A long fork takes four overlapping transactions, so it needs a longer lag to be frequent. */
  public Duration getDefaultStaleness() {
    return Duration.ofMillis(this == LONG_FORK ? 500 : 50);
  }

  /** Two defects choose versions that no log index describes, so no later step can read them. */
  public boolean supportsPauses() {
    return this != LONG_FORK && this != LOST_WRITE;
  }

  public String getOptionValue() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns what the thread that writes the Raft log runs before each flush. */
  public Runnable createLogFlushHook() {
    return this == SKIPPED_FSYNC ? new SkippedFsync() : () -> {};
  }

  /**
   * Returns an executor with this defect, which each transaction triggers with {@code probability}.
   */
  public TransactionExecutor createExecutor(
      DocumentStore documents, double probability, Duration staleness) {
    return createExecutor(documents, probability, staleness, 0);
  }

  /** Returns an executor that also has {@link #LOST_UPDATE}, with {@code lostUpdateProbability}. */
  public TransactionExecutor createExecutor(
      DocumentStore documents,
      double probability,
      Duration staleness,
      double lostUpdateProbability) {
    if ((this == NONE || this == SKIPPED_FSYNC) && lostUpdateProbability == 0) {
      return new TransactionExecutor(documents);
    }
    DefectiveExecutor executor = createDefect(documents, probability, staleness);
    executor.setLostUpdateProbability(this == LOST_UPDATE ? probability : lostUpdateProbability);
    return executor;
  }

  private DefectiveExecutor createDefect(
      DocumentStore documents, double probability, Duration staleness) {
    return switch (this) {
      case NONE, SKIPPED_FSYNC, LOST_UPDATE -> new DefectiveExecutor(documents, 0);
      case READ_SKEW -> new ReadSkewExecutor(documents, probability, staleness);
      case LONG_FORK -> new LongForkExecutor(documents, probability, staleness);
      case DIRTY_READ -> new DirtyReadExecutor(documents, probability);
      case STALE_READ -> new StaleReadExecutor(documents, probability, staleness);
      case LOST_WRITE -> new LostWriteExecutor(documents, probability);
      case PHANTOM -> new PhantomExecutor(documents, probability, staleness);
      case STALE_INDEX -> new StaleIndexExecutor(documents, probability, staleness);
      case EXPIRED_SNAPSHOT -> new ExpiredSnapshotExecutor(documents, probability, staleness);
    };
  }
}
