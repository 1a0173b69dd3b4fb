package io.isoproof.checker.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The orders that a search has chosen for pairs of writers, with dynamic backtracking (Ginsberg,
 * 1993): a cycle reverses its latest decision, and keeps those that do not depend on that one. One
 * thread owns an instance.
 */
final class WriterOrders {
  private final Long2ObjectMap<List<Order>> ordersByLaterWriter = new Long2ObjectOpenHashMap<>();
  private long decisionCount;
  private long visitedReasonCount;

  /** {@code earlier} commits before {@code later} starts. It is a decision, or implied by some. */
  static final class Order {
    final long earlier;
    final long later;
    private final long sequence;

    /** The decisions that imply this order. A decision is its own only reason. */
    private final List<Order> reasons = new ArrayList<>(1);

    /** The orders that have this one as a reason. */
    private final Set<Order> dependents = new HashSet<>(2);

    private Order(long earlier, long later, long sequence) {
      this.earlier = earlier;
      this.later = later;
      this.sequence = sequence;
    }
  }

  List<Order> getOrdersBefore(long later) {
    return ordersByLaterWriter.getOrDefault(later, List.of());
  }

  Optional<Order> findOrder(long earlier, long later) {
    return getOrdersBefore(later).stream().filter(order -> order.earlier == earlier).findFirst();
  }

  /** Returns the order of two writers. If they have none, it becomes a decision. */
  Order findOrDecideOrder(long earlier, long later) {
    return findOrder(earlier, later).orElseGet(() -> addDecision(earlier, later));
  }

  private Order addDecision(long earlier, long later) {
    Order decision = new Order(earlier, later, decisionCount++);
    addOrder(decision, Set.of(decision));
    return decision;
  }

  /**
   * Reverses the latest decision that the orders of a forbidden {@code cycle} depend on. Returns
   * the new order, or empty if there is no such decision, so that no choice avoids a cycle.
   */
  Optional<Order> reverseLatestDecision(List<Order> cycle) {
    Set<Order> decisions = new HashSet<>();
    for (Order order : cycle) {
      decisions.addAll(order.reasons);
      visitedReasonCount += order.reasons.size();
    }
    if (decisions.isEmpty()) {
      return Optional.empty();
    }
    Order latest = Collections.max(decisions, Comparator.comparingLong(order -> order.sequence));
    decisions.remove(latest);
    List.copyOf(latest.dependents).forEach(this::removeOrder);
    Order reversed = new Order(latest.later, latest.earlier, latest.sequence);
    addOrder(reversed, decisions);
    return Optional.of(reversed);
  }

  /** Returns the cost of all reversals so far. */
  long getVisitedReasonCount() {
    return visitedReasonCount;
  }

  private void addOrder(Order order, Set<Order> reasons) {
    order.reasons.addAll(reasons);
    reasons.forEach(reason -> reason.dependents.add(order));
    ordersByLaterWriter.computeIfAbsent(order.later, _ -> new ArrayList<>(1)).add(order);
  }

  private void removeOrder(Order order) {
    order.reasons.forEach(reason -> reason.dependents.remove(order));
    ordersByLaterWriter.get(order.later).remove(order);
  }
}
