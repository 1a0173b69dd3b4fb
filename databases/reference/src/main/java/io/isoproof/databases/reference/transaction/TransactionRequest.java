package io.isoproof.databases.reference.transaction;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A transaction as the leader received it. Immutable, and compared by identity. */
public final class TransactionRequest {
  private final List<MicroOperation> operations;
  private final List<MicroOperation.Append> appends = new ArrayList<>();

  TransactionRequest(List<MicroOperation> operations) {
    this.operations = operations;
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Append append) {
        appends.add(append);
      }
    }
  }

  public List<MicroOperation> getOperations() {
    return operations;
  }

  public List<MicroOperation.Append> getAppends() {
    return appends;
  }

  public boolean isReadOnly() {
    return appends.isEmpty();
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
