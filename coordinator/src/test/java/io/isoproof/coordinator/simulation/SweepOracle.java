package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.coordinator.simulation.RunTruth.Node;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.outcome.ClusterOutcome;
import io.isoproof.run.outcome.RunOutcome;
import java.util.Set;

/** Compares the logged sweep and the outcome of one cluster with what was really read there. */
record SweepOracle(RunTruth truth, SimulatedDatabase database, ClusterOutcome outcome) {
  void checkCluster() {
    ExpectedFindings expected = new ExpectedFindings(truth);
    RunOutcome.Kind kind = outcome.decideKind();
    require(
        expected.hasAnomaly(database).permits(kind == RunOutcome.Kind.INVALID),
        "a cluster with defect %s has the outcome %s",
        database.defect,
        kind);
    require(
        kind != RunOutcome.Kind.UNHEALTHY
            || database.hasDefectOccurred()
            || truth.run.configuration.health().maxOutage() != null,
        "a correct cluster is blamed: %s",
        outcome.formatReason());
    if (!truth.run.configuration.durability()) {
      return;
    }
    ClusterSwept sweep =
        truth.log.listSweeps().stream()
            .filter(logged -> logged.clusterIndex() == database.clusterIndex)
            .findFirst()
            .orElseThrow();
    require(
        expected.failsSweep(database).permits(sweep.failure() != null)
            || kind == RunOutcome.Kind.INVALID,
        "the sweep must end otherwise than with the failure: %s",
        sweep.failure());
    checkDelays(database.reads);
    if (sweep.failure() != null || kind == RunOutcome.Kind.INVALID) {
      return;
    }
    Set<Long> unreadKeys = database.reads.listUnreadKeys();
    require(unreadKeys.isEmpty(), "a finished sweep has not read the keys %s", unreadKeys);
    require(
        sweep.nodes().size() == SimulatedDatabase.NODE_COUNT, "a sweep omits a node: %s", sweep);
    truth.streamNodes(database).forEach(node -> checkNode(node, sweep.nodes().get(node.index())));
    require(
        outcome.readNodeCount()
            <= truth
                .streamNodes(database)
                .filter(node -> database.reads.countKeys(node.index()) > 0)
                .count(),
        "fewer than %d nodes were read",
        outcome.readNodeCount());
  }

  private void checkDelays(SweepReads reads) {
    var timeouts = truth.run.configuration.timeouts();
    require(
        reads.firstReadMillis < 0
            || (reads.firstCommitMillis >= 0
                && reads.firstReadMillis - reads.firstCommitMillis >= timeouts.settle().toMillis()),
        "the sweep reads before the database has committed and settled");
    require(
        reads.firstConfirmationMillis < 0
            || (reads.firstReadMillis >= 0
                && reads.firstConfirmationMillis - reads.firstReadMillis
                    >= timeouts.resolveReread().toMillis()),
        "the sweep confirms a loss before timeouts.reread");
  }

  private void checkNode(Node node, ClusterSwept.NodeResult result) {
    SweepReads reads = database.reads;
    require(
        result.node().equals(node.name()) && result.readKeyCount() <= reads.countKeys(node.index()),
        "only %d keys were read for %s",
        reads.countKeys(node.index()),
        result);
    boolean isJustified =
        switch (result.status()) {
          case PASSED ->
              result.readKeyCount() > 0
                  && reads.hasReadRecentKeys(
                      node.index(), truth.run.recentKeyCount == SimulatedWorker.MAX_KEY_COUNT)
                  && !reads.lacksAppend(node.index());
          case FAILED ->
              database.hasDefectOccurred()
                  && (node.isDefective() || database.defect == DatabaseDefect.HIDES_LAST_APPENDS);
          case LAGGING, NOT_CHECKED -> new ExpectedFindings(truth).mayLeaveUnchecked(node);
          case EXEMPT -> mayBeExempt(node);
        };
    require(
        isJustified,
        "nothing justifies the result %s %s: %s",
        result.status(),
        node.name(),
        result.detail());
  }

  private boolean mayBeExempt(Node node) {
    return !database.pinsReads
        || (node.isDefective() && database.hasUnreadableNode)
        || truth.mayBeExempt(node)
        || truth.log.getStuckFaults().stream()
            .anyMatch(fault -> fault.listStuckNodes().contains(node.name()));
  }
}
