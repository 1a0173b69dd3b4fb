package io.isoproof.databases.reference.transaction;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.protocol.TransactionStep;
import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A step of a transaction as the leader received it. Immutable, and compared by identity. */
public final class TransactionRequest {
  private final TransactionStep step;
  private final List<MicroOperation.Append> appends;

  TransactionRequest(TransactionStep step) {
    this.step = step;
    appends = new ArrayList<>(step.operations().size());
    for (MicroOperation operation : step.operations()) {
      if (operation instanceof MicroOperation.Append append) {
        appends.add(append);
      }
    }
  }

  public List<MicroOperation> getOperations() {
    return step.operations();
  }

  public TransactionStep getStep() {
    return step;
  }

  /** Returns the appends that commit with this step. */
  public List<MicroOperation.Append> getAppends() {
    return step.isLast() ? appends : List.of();
  }

  /** Returns whether this is a whole transaction without appends. */
  public boolean isReadOnly() {
    return appends.isEmpty() && step.isFirst() && step.isLast();
  }

  public boolean appendsTo(long key) {
    return appends.stream().anyMatch(append -> append.key() == key);
  }

  /** Writes the values that the first {@code appendCount} appends add to {@code key}. */
  public void writeAppendedValues(long key, int appendCount, ByteBuf output) {
    for (int index = 0; index < appendCount; index++) {
      if (appends.get(index).key() == key) {
        Varints.writeLong(output, appends.get(index).value());
      }
    }
  }
}
