package io.isoproof.proof;

import static io.isoproof.proof.OrderScope.NONE;
import static io.isoproof.proof.OrderScope.PROCESS;
import static io.isoproof.proof.OrderScope.REALTIME;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The table of consistency models, with the names and meanings of Elle's {@code
 * elle.consistency-model} namespace, which cites the source named beside each row. A row gives the
 * widest cycle class that the model forbids, the order edges that count, and the next weaker
 * models. {@link #toString} returns the external name.
 */
public enum ConsistencyModel {
  /** Adya's PL-1. */
  READ_UNCOMMITTED(CycleClass.G0, NONE),
  /** Adya's PL-2. */
  READ_COMMITTED(CycleClass.G1C, NONE, READ_UNCOMMITTED),
  /** Adya's PL-2+. */
  CONSISTENT_VIEW(CycleClass.G_SINGLE, NONE, READ_COMMITTED),
  /** Adya's PL-2.99, which permits cycles with a predicate edge. */
  REPEATABLE_READ(CycleClass.G2, NONE, READ_COMMITTED),
  /** Adya's PL-SI, as characterized by Cerone and Gotsman. */
  SNAPSHOT_ISOLATION(CycleClass.G_NONADJACENT, NONE, CONSISTENT_VIEW),
  /** Adya's PL-3. */
  SERIALIZABLE(CycleClass.G2, NONE, REPEATABLE_READ, SNAPSHOT_ISOLATION),

  STRONG_SESSION_READ_UNCOMMITTED(CycleClass.G0, PROCESS, READ_UNCOMMITTED),
  STRONG_SESSION_READ_COMMITTED(
      CycleClass.G1C, PROCESS, READ_COMMITTED, STRONG_SESSION_READ_UNCOMMITTED),
  /** Daudjee and Salem, "Lazy Database Replication with Snapshot Isolation". */
  STRONG_SESSION_SNAPSHOT_ISOLATION(
      CycleClass.G_NONADJACENT, PROCESS, SNAPSHOT_ISOLATION, STRONG_SESSION_READ_COMMITTED),
  /** Daudjee and Salem, "Lazy Database Replication with Ordering Guarantees". */
  STRONG_SESSION_SERIALIZABLE(
      CycleClass.G2, PROCESS, SERIALIZABLE, STRONG_SESSION_SNAPSHOT_ISOLATION),

  STRONG_READ_UNCOMMITTED(CycleClass.G0, REALTIME, STRONG_SESSION_READ_UNCOMMITTED),
  STRONG_READ_COMMITTED(
      CycleClass.G1C, REALTIME, STRONG_SESSION_READ_COMMITTED, STRONG_READ_UNCOMMITTED),
  /** Daudjee and Salem, "Lazy Database Replication with Snapshot Isolation". */
  STRONG_SNAPSHOT_ISOLATION(
      CycleClass.G_NONADJACENT, REALTIME, STRONG_SESSION_SNAPSHOT_ISOLATION, STRONG_READ_COMMITTED),
  /** Adya's PL-SS, also named {@code strong-serializable}. */
  STRICT_SERIALIZABLE(
      CycleClass.G2, REALTIME, STRONG_SESSION_SERIALIZABLE, STRONG_SNAPSHOT_ISOLATION);

  private final CycleClass cycleClass;
  private final OrderScope orderScope;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<ConsistencyModel> weakerModels;

  ConsistencyModel(CycleClass cycleClass, OrderScope orderScope, ConsistencyModel... weakerModels) {
    this.cycleClass = cycleClass;
    this.orderScope = orderScope;
    this.weakerModels = List.of(weakerModels);
  }

  /**
   * Returns the model whose external name or synonym is {@code name}, ignoring case and surrounding
   * whitespace.
   *
   * @throws IllegalArgumentException if there is none; the message lists the valid names
   */
  @JsonCreator
  public static ConsistencyModel parseName(String name) {
    return ModelNames.parseName(name);
  }

  /**
   * Returns the models that a result reports on: {@code requested}, and all that one search for a
   * cycle decides. Ruling out G-single among wider cycles can take quadratic time.
   */
  public static List<ConsistencyModel> listReportedModels(Collection<ConsistencyModel> requested) {
    return Arrays.stream(values())
        .filter(model -> model.cycleClass != CycleClass.G_SINGLE || requested.contains(model))
        .toList();
  }

  /** Returns the widest cycle class that this model forbids. */
  public CycleClass getCycleClass() {
    return cycleClass;
  }

  public OrderScope getOrderScope() {
    return orderScope;
  }

  /** Returns whether every history that satisfies this model satisfies {@code other}. */
  public boolean implies(ConsistencyModel other) {
    return this == other || weakerModels.stream().anyMatch(model -> model.implies(other));
  }

  /**
   * Returns whether every anomaly of {@code type} violates this model; {@link Proof#violates}
   * decides a single one. Durability is a separate claim: {@code lost-write} also invalidates a run
   * whose model permits it.
   */
  public boolean forbids(AnomalyType type) {
    return switch (type) {
      case GARBAGE_READ, DUPLICATE_ELEMENTS, MISSED_OWN_APPEND -> true;
      case G1A, G1B, DIRTY_UPDATE, FUTURE_READ, INCOMPATIBLE_ORDER -> implies(READ_COMMITTED);
      case LOST_UPDATE -> implies(REPEATABLE_READ) || implies(CONSISTENT_VIEW);
      case INTERNAL -> implies(SNAPSHOT_ISOLATION);
      case LOST_WRITE -> implies(STRONG_SNAPSHOT_ISOLATION);
      default ->
          cycleClass.includes(type.getCycleClass())
              && orderScope.includes(type.getOrderScope())
              && (this != REPEATABLE_READ || !type.hasPredicateEdges());
    };
  }

  public Set<AnomalyType> getForbiddenAnomalies() {
    Set<AnomalyType> types = EnumSet.allOf(AnomalyType.class);
    types.removeIf(type -> !forbids(type));
    return types;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
