package io.isoproof.checker.count;

import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.proof.AnomalyType;

/**
 * What a counted anomaly is.
 *
 * @param edgeKinds for a cycle, a bit for each {@link EdgeKind} that it has
 * @param isLongCycle whether it is a cycle of more than two transactions
 */
@SuppressWarnings("EnumOrdinal") // A packed category never outlives its process.
public record Category(AnomalyType type, int edgeKinds, boolean isLongCycle) {
  private static final int KIND_COUNT = EdgeKind.COUNT;
  private static final AnomalyType[] TYPES = AnomalyType.values();

  static Category unpackCode(int code) {
    return new Category(
        TYPES[code >>> (KIND_COUNT + 1)], (code >>> 1) & ((1 << KIND_COUNT) - 1), (code & 1) != 0);
  }

  int packCode() {
    return (type.ordinal() << KIND_COUNT | edgeKinds) << 1 | (isLongCycle ? 1 : 0);
  }
}
