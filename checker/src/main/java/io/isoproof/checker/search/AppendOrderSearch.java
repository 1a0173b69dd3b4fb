package io.isoproof.checker.search;

import static io.isoproof.checker.search.CycleAutomaton.getVertex;
import static io.isoproof.checker.search.EventSchedule.isStart;
import static io.isoproof.checker.search.EventSchedule.packCommit;
import static io.isoproof.checker.search.EventSchedule.packStart;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.search.WriterOrders.Order;
import io.isoproof.checker.storage.RankMultimap;
import io.isoproof.checker.storage.Storage;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of the unread appends that gives no cycle of one type.
 *
 * <p>It schedules the commits in rank order, each after its predecessors, depth-first. Two writers
 * of a key must not overlap, so where they would, the one that has started commits first. If that
 * closes a cycle, {@link WriterOrders} reverses a decision and the schedule is undone up to it. For
 * G-single, rw edges do not constrain the schedule, and {@link SingleCycleFinder} checks them.
 *
 * <p>The problem is NP-complete, so backtracking has a budget. One thread owns an instance.
 */
public final class AppendOrderSearch implements AutoCloseable {
  /** The initial and the greatest budget, in undone events and in repeated visits. */
  private static final long MAX_BUDGET = 1 << 23;

  /** What each root adds to the budget when the search first reaches it. */
  private static final long BUDGET_PER_ROOT = 1 << 10;

  private static final long NONE = RealtimeCursor.NONE;

  /** In a stack entry, the lowest bit says that its event is on the path. */
  private static final int ON_PATH_BIT = 1;

  private final DependencyGraph graph;
  private final LongPredicate isMember;
  private final CycleAutomaton automaton;
  private final NodeMarks marks;
  private final RealtimePredecessors realtimePredecessors;
  private final EventSchedule schedule;
  private final @Nullable SingleCycleFinder singleCycleFinder;
  private final WriterOrders orders = new WriterOrders();
  private final LongArrayList stack = new LongArrayList();

  /** Every ok member with a lower rank has committed. */
  private long root;

  private long undoneCount;

  /** The outcome of a search. */
  public sealed interface Result {}

  /** Some order gives no cycle. */
  public record OrderExists() implements Result {}

  /** The graph has a cycle that does not depend on the order. */
  public record GraphIsCyclic() implements Result {}

  /** Both orders of two writers give a cycle, in every order of the others. */
  public record Conflict(long firstWriter, long secondWriter) implements Result {}

  /** The budget ended while the search was at {@code rank}. */
  public record Undecided(long rank) implements Result {}

  /**
   * Creates a search for {@code type}, which is G-single or G-nonadjacent.
   *
   * @param isMember selects the vertices that are scheduled
   * @param keysByWriter the keys to which each committed transaction has an unread append, if
   *     another has one too
   */
  public AppendOrderSearch(
      DependencyGraph graph,
      TimelineUnion timelines,
      LongPredicate isMember,
      RankMultimap keysByWriter,
      AnomalyType type,
      Storage storage) {
    this.graph = graph;
    this.isMember = isMember;
    automaton = new CycleAutomaton(type);
    marks = new NodeMarks(graph);
    marks.clear();
    realtimePredecessors =
        new RealtimePredecessors(graph, timelines, marks, DepthFirstSearch.ALL_VERTICES);
    realtimePredecessors.reset();
    schedule = new EventSchedule(graph, keysByWriter, marks, storage);
    singleCycleFinder =
        type.getCycleClass() == CycleClass.G_SINGLE
            ? new SingleCycleFinder(
                graph, timelines, isMember, automaton, schedule, orders, storage)
            : null;
  }

  /** Runs the search, once. The result does not depend on the order of the stored edges. */
  public Result findOrder() {
    advanceRoot(0);
    long maxRoot = root;
    long budget = MAX_BUDGET;
    while (root < graph.getTransactionCount()) {
      if (budget < 0) {
        return new Undecided(maxRoot);
      }
      long previousCost = computeCost();
      Optional<List<Order>> cycle = scheduleRoot();
      if (cycle.isPresent()) {
        Optional<Order> reversed = orders.reverseLatestDecision(cycle.get());
        if (reversed.isEmpty()) {
          return cycle.get().isEmpty()
              ? new GraphIsCyclic()
              : createConflict(cycle.get().getFirst());
        }
        undoStart(reversed.get().later);
      } else {
        advanceRoot(root + 1);
      }
      budget =
          root > maxRoot
              ? Math.min(budget + BUDGET_PER_ROOT, MAX_BUDGET)
              : budget - (computeCost() - previousCost);
      maxRoot = Math.max(maxRoot, root);
    }
    return new OrderExists();
  }

  @Override
  public void close() {
    schedule.close();
    if (singleCycleFinder != null) {
      singleCycleFinder.close();
    }
  }

  private static Conflict createConflict(Order order) {
    return new Conflict(Math.min(order.earlier, order.later), Math.max(order.earlier, order.later));
  }

  /** An indeterminate transaction on a cycle precedes an ok one, which schedules it. */
  private void advanceRoot(long minRank) {
    root = minRank;
    while (root < graph.getTransactionCount()
        && (!isMember.test(root) || graph.getIndeterminateRanks().contains(root))) {
      root++;
    }
  }

  private long computeCost() {
    return undoneCount
        + orders.getVisitedReasonCount()
        + (singleCycleFinder == null ? 0 : singleCycleFinder.getVisitCount());
  }

  /** Schedules the commit of the root, or returns the orders on a forbidden cycle. */
  private Optional<List<Order>> scheduleRoot() {
    pushEvent(packCommit(root));
    while (!stack.isEmpty()) {
      long event = stack.topLong() >>> 1;
      if ((stack.topLong() & ON_PATH_BIT) == 0) {
        stack.popLong();
        if (marks.getMark(event) == NodeMarks.ON_PATH) {
          return Optional.of(listCycleOrders(event));
        }
        if (!schedule.contains(event)) {
          enterEvent(event);
        }
      } else if (!isStart(event) || !pushEvent(findAwaitedCommit(getVertex(event)))) {
        if (singleCycleFinder != null && isStart(event)) {
          Optional<List<Order>> cycle = singleCycleFinder.findCycle(getVertex(event));
          if (cycle.isPresent()) {
            return cycle;
          }
        }
        stack.popLong();
        schedule.addEvent(event);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns false, and pushes nothing, for {@link #NONE}, a scheduled event or that of no member.
   */
  private boolean pushEvent(long event) {
    return event != NONE
        && isMember.test(getVertex(event))
        && !schedule.contains(event)
        && stack.add(event << 1);
  }

  /** Adds {@code event} to the path, and pushes its stored predecessors. */
  private void enterEvent(long event) {
    marks.setMark(event, NodeMarks.ON_PATH);
    stack.add(event << 1 | ON_PATH_BIT);
    int firstPushed = stack.size();
    if (isStart(event)) {
      graph.visitPredecessors(getVertex(event), this::pushStartPredecessor);
    } else if (singleCycleFinder == null) {
      graph.visitPredecessors(getVertex(event), this::pushCommitPredecessor);
    }
    if (!isStart(event)) {
      pushEvent(packStart(getVertex(event)));
    }
    LongArrays.unstableSort(stack.elements(), firstPushed, stack.size());
    LongArrays.reverse(stack.elements(), firstPushed, stack.size());
  }

  private void pushStartPredecessor(long source, long target, int kind) {
    int state = automaton.getNextState(CycleAutomaton.RESTRICTED, kind);
    if (state != CycleAutomaton.REJECTED) {
      pushEvent(graph.isAuxiliary(target) ? packStart(source) : packCommit(source));
    }
  }

  private void pushCommitPredecessor(long source, long target, int kind) {
    if (EdgeKind.isAntiDependency(kind) && automaton.allowsKind(kind)) {
      pushEvent(packStart(source));
    }
  }

  /**
   * Returns an unscheduled commit that must precede the start of {@code vertex} because of real
   * time or of an unread append, or {@link #NONE}.
   */
  private long findAwaitedCommit(long vertex) {
    long commit = automaton.usesRealtime() ? findRealtimeMember(vertex) : NONE;
    if (commit != NONE) {
      return commit;
    }
    for (Order order : orders.getOrdersBefore(vertex)) {
      if (!schedule.contains(packCommit(order.earlier))) {
        return packCommit(order.earlier);
      }
    }
    for (long key : schedule.listKeys(vertex)) {
      long writer = schedule.getLastWriter(key);
      if (writer != EventSchedule.NO_WRITER && !schedule.contains(packCommit(writer))) {
        return packCommit(orders.findOrDecideOrder(writer, vertex).earlier);
      }
    }
    return NONE;
  }

  private long findRealtimeMember(long vertex) {
    long commit = realtimePredecessors.findPredecessor(vertex, root);
    while (commit != NONE && !isMember.test(getVertex(commit))) {
      marks.setMark(commit, NodeMarks.FINISHED);
      commit = realtimePredecessors.findPredecessor(vertex, root);
    }
    return commit;
  }

  /** Returns the orders on the cycle that {@code event} closes at the end of the path. */
  private List<Order> listCycleOrders(long event) {
    List<Order> cycleOrders = new ArrayList<>();
    long source = event;
    for (int index = stack.size() - 1; ; index--) {
      if ((stack.getLong(index) & ON_PATH_BIT) != 0) {
        long target = stack.getLong(index) >>> 1;
        if (isStart(target)) {
          orders.findOrder(getVertex(source), getVertex(target)).ifPresent(cycleOrders::add);
        }
        if (target == event) {
          return cycleOrders;
        }
        source = target;
      }
    }
  }

  /** Empties the path, and removes the start of {@code writer} and all later events. */
  private void undoStart(long writer) {
    undoneCount += stack.size();
    while (!stack.isEmpty()) {
      long entry = stack.popLong();
      if ((entry & ON_PATH_BIT) != 0) {
        marks.clearMark(entry >>> 1);
      }
    }
    while (schedule.contains(packStart(writer))) {
      long event = schedule.removeLastEvent();
      undoneCount++;
      if (!isStart(event) && !graph.getIndeterminateRanks().contains(getVertex(event))) {
        root = Math.min(root, getVertex(event));
      }
    }
    realtimePredecessors.reset();
  }
}
