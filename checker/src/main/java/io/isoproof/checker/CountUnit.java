package io.isoproof.checker;

import io.isoproof.proof.AnomalyType;

/** What one anomaly of an {@link AnomalyCount} is. */
public enum CountUnit {
  /** An append that is lost, aborted but read, applied after an aborted one, or read too early. */
  APPEND,
  /** An element that no transaction appended, however often it was read. */
  ELEMENT,
  /** A key whose reads have no single order. */
  KEY,
  /** One read of one key. */
  READ,
  /** Of the transactions that read one version of a key and then appended, each but the first. */
  UPDATE,
  /** Two transactions with a direct edge in each direction. */
  TWO_TRANSACTION_CYCLE,
  /** Any other cycle. Its count is always a lower bound. */
  OTHER_CYCLE;

  /** Returns the unit of {@code type}. Only a cycle type depends on {@code isLongCycle}. */
  public static CountUnit selectUnit(AnomalyType type, boolean isLongCycle) {
    return switch (type) {
      case LOST_WRITE, G1A, DIRTY_UPDATE, FUTURE_READ -> APPEND;
      case GARBAGE_READ -> ELEMENT;
      case INCOMPATIBLE_ORDER -> KEY;
      case G1B, DUPLICATE_ELEMENTS, INTERNAL, MISSED_OWN_APPEND -> READ;
      case LOST_UPDATE -> UPDATE;
      default -> isLongCycle ? OTHER_CYCLE : TWO_TRANSACTION_CYCLE;
    };
  }

  public boolean isCycle() {
    return this == TWO_TRANSACTION_CYCLE || this == OTHER_CYCLE;
  }
}
