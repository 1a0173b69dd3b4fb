package io.isoproof.benchmarks.generator;

import java.util.SplittableRandom;

/**
 * A reusable transaction, with the database's concurrency control. The simulation thread owns it.
 */
final class SimulatedTransaction {
  /** No key allocates this element. */
  private static final long READ = 0;

  private final Isolation isolation;
  private final SimulatedKey[] keys;
  private final long[] elements;
  private final int[] visibleLengths;
  private int operationCount;

  SimulatedTransaction(GeneratorOptions options) {
    isolation = options.isolation();
    int capacity = options.workload().maxOperationCount();
    keys = new SimulatedKey[capacity];
    elements = new long[capacity];
    visibleLengths = new int[capacity];
  }

  void addRead(SimulatedKey key) {
    addAppend(key, READ);
  }

  void addAppend(SimulatedKey key, long element) {
    key.addReference();
    keys[operationCount] = key;
    elements[operationCount++] = element;
  }

  void takeCurrentSnapshot(SplittableRandom random) {
    for (int index = 0; index < operationCount; index++) {
      SimulatedKey key = keys[index];
      visibleLengths[index] =
          isolation == Isolation.BROKEN ? key.chooseVersionLength(random) : key.getLength();
    }
  }

  void takeSnapshotAt(long transactionIndex) {
    for (int index = 0; index < operationCount; index++) {
      visibleLengths[index] = keys[index].getLengthAt(transactionIndex);
    }
  }

  /** Applies the appends atomically and returns true, unless there is a conflict. */
  boolean tryCommit(long transactionIndex) {
    if (hasConflict()) {
      return false;
    }
    for (int index = 0; index < operationCount; index++) {
      if (elements[index] != READ) {
        keys[index].appendElement(elements[index], transactionIndex);
        exposeToLaterReads(index);
      }
    }
    return true;
  }

  /** Adds the micro-operations to the current row of {@code rows}. */
  void writeOperations(RowBuffer rows, boolean includeResults) {
    for (int index = 0; index < operationCount; index++) {
      SimulatedKey key = keys[index];
      if (elements[index] != READ) {
        rows.addAppend(key.getId(), elements[index]);
      } else if (includeResults) {
        rows.addRead(key.getId(), key.getElements(), visibleLengths[index]);
      } else {
        rows.addReadWithoutResult(key.getId());
      }
    }
  }

  void clearOperations(KeyTable keyTable) {
    for (int index = 0; index < operationCount; index++) {
      keyTable.releaseKey(keys[index]);
    }
    operationCount = 0;
  }

  private boolean hasConflict() {
    for (int index = 0; index < operationCount && isolation != Isolation.BROKEN; index++) {
      if (keys[index].getLength() != visibleLengths[index]
          && (elements[index] != READ || isolation == Isolation.SERIALIZABLE)) {
        return true;
      }
    }
    return false;
  }

  private void exposeToLaterReads(int appendIndex) {
    SimulatedKey key = keys[appendIndex];
    for (int index = appendIndex + 1; index < operationCount; index++) {
      if (keys[index].getId() == key.getId()) {
        visibleLengths[index] = key.getLength();
      }
    }
  }
}
