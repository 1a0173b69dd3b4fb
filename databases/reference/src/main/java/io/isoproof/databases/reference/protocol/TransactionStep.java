package io.isoproof.databases.reference.protocol;

import io.isoproof.api.MicroOperation;
import java.util.List;

/**
 * One request of a transaction, which has several only if it pauses. The leader keeps no state
 * between them, so each repeats the earlier operations, and a transaction survives a failover.
 *
 * @param operations the transaction's operations up to its next pause
 * @param snapshotIndex the log index at which the first step read, or {@link #NO_SNAPSHOT}
 * @param isLast whether the transaction commits after this step
 */
public record TransactionStep(List<MicroOperation> operations, long snapshotIndex, boolean isLast) {
  public static final long NO_SNAPSHOT = -1;

  /** Whether a step succeeded. */
  public enum Outcome {
    WRITE_CONFLICT,
    SUCCESS,
    SNAPSHOT_UNAVAILABLE
  }

  /**
   * The reply to a step.
   *
   * @param snapshotIndex for the next step, or {@link #NO_SNAPSHOT} if none follows
   * @param lists one for each read, after {@link Outcome#SUCCESS}
   */
  public record Result(Outcome outcome, long snapshotIndex, List<long[]> lists) {}

  public int countReads() {
    int readCount = 0;
    for (int index = 0; index < operations.size(); index++) {
      readCount += operations.get(index) instanceof MicroOperation.Read ? 1 : 0;
    }
    return readCount;
  }

  public boolean isFirst() {
    return snapshotIndex == NO_SNAPSHOT;
  }
}
