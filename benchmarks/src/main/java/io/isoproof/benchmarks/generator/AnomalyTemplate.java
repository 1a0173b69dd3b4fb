package io.isoproof.benchmarks.generator;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.OrderScope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The transactions of one anomaly, on keys numbered from 0.
 *
 * @param finalLists for each key, what the final sweep reads
 */
record AnomalyTemplate(List<Step> steps, List<long[]> finalLists) {
  /**
   * One transaction; {@code order} is the edge from the previous one, besides data dependencies.
   */
  record Step(Outcome outcome, OrderScope order, List<MicroOperation> operations) {}

  private enum Dependency {
    WRITE_WRITE,
    WRITE_READ,
    READ_WRITE
  }

  static AnomalyTemplate of(AnomalyType type, int minCycleLength) {
    return switch (type) {
      case GARBAGE_READ ->
          ofSingleKey(new long[] {1}, createOk(createAppend(1)), createOk(createRead(1, 99)));
      case DUPLICATE_ELEMENTS ->
          ofSingleKey(new long[] {1}, createOk(createAppend(1)), createOk(createRead(1, 1)));
      case LOST_WRITE -> ofSingleKey(new long[0], createOk(createAppend(1)));
      case G1A -> ofSingleKey(new long[0], createFailed(createAppend(1)), createOk(createRead(1)));
      case G1B ->
          ofSingleKey(
              new long[] {1, 2},
              createOk(createAppend(1), createAppend(2)),
              createOk(createRead(1)));
      case DIRTY_UPDATE ->
          ofSingleKey(new long[] {1, 2}, createFailed(createAppend(1)), createOk(createAppend(2)));
      case FUTURE_READ -> ofSingleKey(new long[] {1}, createOk(createRead(1), createAppend(1)));
      case INCOMPATIBLE_ORDER ->
          ofSingleKey(
              new long[] {1, 2},
              createOk(createAppend(1)),
              createOk(createAppend(2)),
              createOk(createRead(2, 1)));
      case INTERNAL, MISSED_OWN_APPEND ->
          ofSingleKey(new long[] {1}, createOk(createAppend(1), createRead()));
      case LOST_UPDATE ->
          ofSingleKey(
              new long[] {1, 2},
              createOk(createRead(), createAppend(1)),
              createOk(createRead(), createAppend(2)));
      default -> ofCycle(type, minCycleLength);
    };
  }

  /** Builds a cycle with one key for each data dependency, after its process or real-time edge. */
  private static AnomalyTemplate ofCycle(AnomalyType type, int minCycleLength) {
    int orderEdgeCount = type.getOrderScope() == OrderScope.NONE ? 0 : 1;
    List<Dependency> dependencies = new ArrayList<>(listDependencies(type));
    while (orderEdgeCount + dependencies.size() < minCycleLength) {
      dependencies.addFirst(dependencies.getFirst());
    }
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < orderEdgeCount + dependencies.size(); index++) {
      steps.add(
          new Step(
              Outcome.OK, index == 1 ? type.getOrderScope() : OrderScope.NONE, new ArrayList<>()));
    }
    List<long[]> finalLists = new ArrayList<>();
    for (int key = 0; key < dependencies.size(); key++) {
      Dependency dependency = dependencies.get(key);
      List<MicroOperation> pair =
          switch (dependency) {
            case WRITE_WRITE -> List.of(new Append(key, 1), new Append(key, 2));
            case WRITE_READ -> List.of(new Append(key, 1), new Read(key, List.of(1L)));
            case READ_WRITE ->
                List.of(
                    new Read(
                        key,
                        List.of(),
                        type.hasPredicateEdges() ? QueryKind.KEY_RANGE : QueryKind.NONE),
                    new Append(key, 1));
          };
      steps.get(orderEdgeCount + key).operations().add(pair.getFirst());
      steps.get((orderEdgeCount + key + 1) % steps.size()).operations().add(pair.getLast());
      finalLists.add(dependency == Dependency.WRITE_WRITE ? new long[] {1, 2} : new long[] {1});
    }
    return new AnomalyTemplate(steps, finalLists);
  }

  private static List<Dependency> listDependencies(AnomalyType type) {
    return switch (type.getCycleClass()) {
      case G0 -> List.of(Dependency.WRITE_WRITE, Dependency.WRITE_WRITE);
      case G1C -> List.of(Dependency.WRITE_READ, Dependency.WRITE_READ);
      case G_SINGLE -> List.of(Dependency.WRITE_READ, Dependency.READ_WRITE);
      case G_NONADJACENT ->
          List.of(
              Dependency.WRITE_READ,
              Dependency.READ_WRITE,
              Dependency.WRITE_READ,
              Dependency.READ_WRITE);
      case G2 -> List.of(Dependency.READ_WRITE, Dependency.READ_WRITE);
    };
  }

  private static AnomalyTemplate ofSingleKey(long[] finalList, Step... steps) {
    return new AnomalyTemplate(List.of(steps), List.of(finalList));
  }

  private static Step createOk(MicroOperation... operations) {
    return new Step(Outcome.OK, OrderScope.NONE, List.of(operations));
  }

  private static Step createFailed(MicroOperation operation) {
    return new Step(Outcome.FAIL, OrderScope.NONE, List.of(operation));
  }

  private static MicroOperation createAppend(long element) {
    return new Append(0, element);
  }

  private static MicroOperation createRead(long... elements) {
    return new Read(0, LongStream.of(elements).boxed().toList());
  }
}
