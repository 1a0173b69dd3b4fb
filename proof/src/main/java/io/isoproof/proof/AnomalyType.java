package io.isoproof.proof;

import static io.isoproof.proof.OrderScope.NONE;
import static io.isoproof.proof.OrderScope.PROCESS;
import static io.isoproof.proof.OrderScope.REALTIME;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The table of anomalies. Names and meanings are those of Elle (Kingsbury and Alvaro, VLDB 2020),
 * which follows Adya's "Weak Consistency"; {@code garbage-read}, {@code missed-own-append} and
 * {@code lost-write} are additions. {@link #toString} returns the external name.
 */
public enum AnomalyType {
  GARBAGE_READ("garbage-read", "A read returned an element that no transaction appended."),
  DUPLICATE_ELEMENTS("duplicate-elements", "A read returned the same element twice."),
  LOST_WRITE("lost-write", "A committed append is missing from the final state of the database."),
  G1A("G1a", "A read returned an element that a failed transaction appended."),
  G1B("G1b", "A read saw only part of another transaction's appends to a key."),
  DIRTY_UPDATE("dirty-update", "A committed append was applied on top of a failed one."),
  FUTURE_READ("future-read", "A transaction read an element before appending it."),
  INCOMPATIBLE_ORDER(
      "incompatible-order", "No single order of a key's appends explains its reads."),
  INTERNAL("internal", "A read contradicts an earlier operation of its own transaction."),
  MISSED_OWN_APPEND(
      "missed-own-append", "A read lacks an element that its own transaction appended before it."),
  LOST_UPDATE(
      "lost-update", "Two transactions read the same version of a key, and both appended to it."),

  // Each cycle type follows the types that it includes.
  G0("G0", CycleClass.G0, NONE, false),
  G1C("G1c", CycleClass.G1C, NONE, false),
  G_SINGLE_ITEM("G-single-item", CycleClass.G_SINGLE, NONE, false),
  G_SINGLE("G-single", CycleClass.G_SINGLE, NONE, true),
  G_NONADJACENT_ITEM("G-nonadjacent-item", CycleClass.G_NONADJACENT, NONE, false),
  G_NONADJACENT("G-nonadjacent", CycleClass.G_NONADJACENT, NONE, true),
  G2_ITEM("G2-item", CycleClass.G2, NONE, false),
  G2("G2", CycleClass.G2, NONE, true),

  G0_PROCESS("G0-process", CycleClass.G0, PROCESS, false),
  G1C_PROCESS("G1c-process", CycleClass.G1C, PROCESS, false),
  G_SINGLE_ITEM_PROCESS("G-single-item-process", CycleClass.G_SINGLE, PROCESS, false),
  G_SINGLE_PROCESS("G-single-process", CycleClass.G_SINGLE, PROCESS, true),
  G_NONADJACENT_ITEM_PROCESS(
      "G-nonadjacent-item-process", CycleClass.G_NONADJACENT, PROCESS, false),
  G_NONADJACENT_PROCESS("G-nonadjacent-process", CycleClass.G_NONADJACENT, PROCESS, true),
  G2_ITEM_PROCESS("G2-item-process", CycleClass.G2, PROCESS, false),
  G2_PROCESS("G2-process", CycleClass.G2, PROCESS, true),

  G0_REALTIME("G0-realtime", CycleClass.G0, REALTIME, false),
  G1C_REALTIME("G1c-realtime", CycleClass.G1C, REALTIME, false),
  G_SINGLE_ITEM_REALTIME("G-single-item-realtime", CycleClass.G_SINGLE, REALTIME, false),
  G_SINGLE_REALTIME("G-single-realtime", CycleClass.G_SINGLE, REALTIME, true),
  G_NONADJACENT_ITEM_REALTIME(
      "G-nonadjacent-item-realtime", CycleClass.G_NONADJACENT, REALTIME, false),
  G_NONADJACENT_REALTIME("G-nonadjacent-realtime", CycleClass.G_NONADJACENT, REALTIME, true),
  G2_ITEM_REALTIME("G2-item-realtime", CycleClass.G2, REALTIME, false),
  G2_REALTIME("G2-realtime", CycleClass.G2, REALTIME, true);

  private final String externalName;
  private final String description;
  private final @Nullable CycleClass cycleClass;
  private final OrderScope orderScope;
  private final boolean hasPredicateEdges;

  AnomalyType(String externalName, String description) {
    this.externalName = externalName;
    this.description = description;
    this.cycleClass = null;
    this.orderScope = NONE;
    this.hasPredicateEdges = false;
  }

  AnomalyType(
      String externalName,
      CycleClass cycleClass,
      OrderScope orderScope,
      boolean hasPredicateEdges) {
    this.externalName = externalName;
    this.description = describeCycle(cycleClass, orderScope, hasPredicateEdges);
    this.cycleClass = cycleClass;
    this.orderScope = orderScope;
    this.hasPredicateEdges = hasPredicateEdges;
  }

  /** Returns the type whose external name is {@code name}, ignoring case. */
  public static Optional<AnomalyType> findByName(String name) {
    return Arrays.stream(values())
        .filter(type -> type.externalName.equalsIgnoreCase(name))
        .findFirst();
  }

  /** Returns a cycle type without predicate edges. */
  public static AnomalyType ofCycle(CycleClass cycleClass, OrderScope orderScope) {
    return ofCycle(cycleClass, orderScope, /* hasPredicateEdges= */ false);
  }

  public static AnomalyType ofCycle(
      CycleClass cycleClass, OrderScope orderScope, boolean hasPredicateEdges) {
    return Arrays.stream(values())
        .filter(type -> type.cycleClass == cycleClass && type.orderScope == orderScope)
        .filter(type -> type.hasPredicateEdges == hasPredicateEdges)
        .findFirst()
        .orElseThrow();
  }

  public boolean isCycle() {
    return cycleClass != null;
  }

  /** Returns whether this is G0, in any order scope. */
  public boolean isWriteCycle() {
    return cycleClass == CycleClass.G0;
  }

  /** Returns the class of a type for which {@link #isCycle} is true. */
  public CycleClass getCycleClass() {
    if (cycleClass == null) {
      throw new IllegalStateException(externalName + " is not a cycle type");
    }
    return cycleClass;
  }

  public OrderScope getOrderScope() {
    return orderScope;
  }

  /** Returns whether a cycle of this type has an anti-dependency of a missing row. */
  public boolean hasPredicateEdges() {
    return hasPredicateEdges;
  }

  /** Returns the cycle type that differs from this one only in its class. */
  public AnomalyType withCycleClass(CycleClass newClass) {
    return ofCycle(newClass, orderScope, hasPredicateEdges);
  }

  /** Returns whether the graph for this type contains every cycle of type {@code other}. */
  public boolean includesCycles(AnomalyType other) {
    return cycleClass != null
        && other.cycleClass != null
        && cycleClass.includes(other.cycleClass)
        && orderScope.includes(other.orderScope)
        && (hasPredicateEdges || !other.hasPredicateEdges);
  }

  /** Returns one sentence that defines this type without Adya's terms. */
  public String getDescription() {
    return description;
  }

  @JsonValue
  @Override
  public String toString() {
    return externalName;
  }

  private static String describeCycle(
      CycleClass cycleClass, OrderScope orderScope, boolean hasPredicateEdges) {
    String cycle =
        switch (cycleClass) {
          case G0 ->
              "Write cycle: appends were applied in orders that no order of their transactions explains";
          case G1C ->
              "Circular information flow: a transaction saw data from one that must follow it";
          case G_SINGLE ->
              "Read skew or stale read: a transaction missed an append of one that must precede it";
          case G_NONADJACENT ->
              "Long fork: the snapshots of these transactions fit no single commit order";
          case G2 ->
              "Write skew: transactions missed each other's appends, so they have no serial order";
        };
    return cycle
        .concat(hasPredicateEdges ? " (a phantom: a query returned no row for the key)" : "")
        .concat(
            switch (orderScope) {
              case NONE -> ".";
              case PROCESS -> ", given the order in which each process ran its transactions.";
              case REALTIME -> ", given which transactions ended before others started.";
            });
  }
}
