package io.isoproof.run.outcome;

import static java.util.stream.Collectors.toSet;

import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.ExemptNodes;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.placement.Placement.Location;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Limits the nodes that no check can see. A machine without its nodes' data counts as lost, and so
 * does one that returned too late for the final sweep.
 */
final class NodeLoss {
  private NodeLoss() {}

  /** Returns the count that {@code fleet.max-lost} limits. */
  static long countLostMachines(RunLog log) {
    return listLostNodes(log).stream().map(Location::host).distinct().count();
  }

  private static List<Location> listLostNodes(RunLog log) {
    ExemptNodes exemptNodes = log.getExemptNodes();
    Set<String> unsweptNodes =
        log.listSweeps().stream().flatMap(sweep -> sweep.lostNodes().stream()).collect(toSet());
    return log.findRunStart().orElseThrow().placement().nodes().stream()
        .filter(node -> exemptNodes.isLost(node.name()) || unsweptNodes.contains(node.name()))
        .toList();
  }

  /** Returns why the run cannot pass without the nodes that it has lost, if it cannot. */
  static Optional<String> findExcessLoss(RunLog log) {
    CoordinatorStarted start = log.findRunStart().orElseThrow();
    NodeTimeline timeline = log.getNodeTimeline();
    List<Location> nodes = start.placement().nodes();
    List<Location> lostNodes = listLostNodes(log);
    long lostCount = countLostMachines(log);
    long maxLostCount =
        start.configuration().resolveMaxLostCount(start.placement().countNodeMachines());
    if (lostCount > maxLostCount) {
      List<String> agents = lostNodes.stream().map(Location::agent).distinct().toList();
      return Optional.of(
          "%d node machines are lost (%s), and fleet.max-lost is %d."
              .formatted(lostCount, HealthCheck.joinFindings(agents), maxLostCount));
    }
    return lostNodes.stream()
        .filter(node -> timeline.hasLostData(node.name()))
        .filter(
            node ->
                nodes.stream()
                    .anyMatch(
                        other ->
                            other.agent().equals(node.agent())
                                && timeline.hasKeptData(other.name(), node.name())))
        .findFirst()
        .map(
            node ->
                node.name() + " has lost its directory, although its machine kept another node's.");
  }
}
