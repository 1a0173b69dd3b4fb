package io.isoproof.coordinator.simulation;

import static io.isoproof.coordinator.simulation.Invariants.require;

import io.isoproof.coordinator.simulation.ReferenceModel.Node;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.outcome.ClusterOutcome;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Set;

/** Compares the logged sweep and the outcome of one cluster with what was really read there. */
record SweepOracle(ReferenceModel truth, SimulatedDatabase database, ClusterOutcome outcome) {
  void checkCluster() {
    ExpectedFindings expected = new ExpectedFindings(truth);
    RunOutcome.Kind kind = outcome.decideKind();
    Certainty hasAnomaly = expected.hasAnomaly(database);
    require(
        hasAnomaly.permits(kind == RunOutcome.Kind.INVALID),
        "a cluster with defect %s has the outcome %s",
        database.defect,
        kind);
    require(
        hasAnomaly != Certainty.YES || !outcome.formatOutcome().equals("valid"),
        "a cluster with an anomaly is shown as valid");
    Certainty isUnhealthy =
        Certainty.matchAny(
            expected.evaluateHealthChecks(List.of(database)).values().stream(), each -> each);
    require(
        switch (kind) {
          case VALID ->
              !hasStuckFault()
                  && isUnhealthy != Certainty.YES
                  && expected.failsSweep(database) != Certainty.YES;
          case UNHEALTHY -> !hasStuckFault() && isUnhealthy != Certainty.NO;
          case STUCK_FAULT -> hasStuckFault();
          default -> true;
        },
        "a cluster with defect %s has the outcome %s",
        database.defect,
        kind);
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
            || expected.isSweepAbandoned(database),
        "the sweep must end otherwise than with the failure: %s",
        sweep.failure());
    require(
        !expected.isSweepAbandoned(database) || kind != RunOutcome.Kind.VALID,
        "a cluster whose sweep was abandoned has the outcome %s",
        outcome.formatOutcome());
    checkDelays(database.reads);
    checkEarlierResults(sweep);
    if (sweep.failure() != null) {
      return;
    }
    Set<Long> unreadKeys = database.reads.listUnreadKeys();
    require(unreadKeys.isEmpty(), "a finished sweep has not read the keys %s", unreadKeys);
    require(sweep.nodes().size() == database.nodeCount, "a sweep omits a node: %s", sweep);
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

  private boolean hasStuckFault() {
    return truth.log.getStuckFaults().stream()
        .filter(
            fault ->
                fault.specification().role() == TargetRole.DATABASE
                    && fault.specification().computeClusterIndex() == database.clusterIndex)
        .flatMap(fault -> fault.stuckParts().stream())
        .anyMatch(part -> !part.lost());
  }

  /** Neither a takeover nor an outage withdraws what was logged about a node. */
  private void checkEarlierResults(ClusterSwept last) {
    List<Node> clusterNodes = truth.streamNodes(database).toList();
    for (var record : truth.run.recorders.getRecords()) {
      if (record instanceof ClusterSwept sweep && sweep.clusterIndex() == database.clusterIndex) {
        for (int index = 0; index < Math.min(sweep.nodes().size(), last.nodes().size()); index++) {
          ClusterSwept.Status before = sweep.nodes().get(index).status();
          ClusterSwept.Status after = last.nodes().get(index).status();
          require(
              before == ClusterSwept.Status.FAILED
                  ? after == before
                  : before != ClusterSwept.Status.LAGGING
                      || after != ClusterSwept.Status.EXEMPT
                      || lacksOnlyUnconfirmedAppends(index, last)
                      || !new ExpectedFindings(truth).wasSeenToLag(clusterNodes.get(index)),
              "a node that was %s ends as %s",
              before,
              after);
        }
      }
    }
  }

  /** If the sweep fails, an append that every node lacks may be lost, and is no lag. */
  private boolean lacksOnlyUnconfirmedAppends(int nodeIndex, ClusterSwept sweep) {
    return sweep.failure() != null
        && !database.reads.lacksAppend(nodeIndex, /* ignoresUnreadAppends= */ true);
  }

  private void checkDelays(SweepReads reads) {
    require(
        !truth.isUndisturbed()
            || reads.firstCommitMillis < 0
            || !truth
                .observer
                .getSamples(database)
                .load()
                .containsAny(reads.firstCommitMillis + SimulatedFleet.TICK_MILLIS, truth.endMillis),
        "the sweep begins before the workload has ended");
    require(
        !truth.isUndisturbed()
            || reads.firstCommitMillis < 0
            || database.hasNodeExited
            || truth
                .streamNodes(database)
                .allMatch(node -> isHealed(node, reads.firstCommitMillis)),
        "the sweep begins before the faults are healed");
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

  /** Healed means ready again, unless a defect keeps the node from serving at that time. */
  private boolean isHealed(Node node, long timeMillis) {
    RunObserver.NodeSamples samples = truth.getSamples(node);
    boolean isBroken =
        node.isDefective()
            && database.brokenMillis >= timeMillis - SimulatedFleet.TICK_MILLIS
            && database.getDefectMillis() <= timeMillis + SimulatedFleet.TICK_MILLIS;
    return isBroken
        ? samples.running().containsAny(timeMillis, timeMillis)
        : samples.serving().containsAny(timeMillis, timeMillis + SimulatedFleet.TICK_MILLIS);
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
                  && reads.hasReadRecentKeys(node.index(), truth.run.readsEveryKeyOnEveryNode())
                  && !new ExpectedFindings(truth).lacksAppend(node);
          case FAILED ->
              database.hasUnreadableKey(node.index())
                  || new ExpectedFindings(truth).missesRecoveryAfterExit(node)
                  || (database.hasDefectOccurred()
                      && (node.isDefective()
                          || database.defect == DatabaseDefect.HIDES_LAST_APPENDS
                          || losesQuorumToDefect(node)));
          case LAGGING -> new ExpectedFindings(truth).mayLeaveUnchecked(node);
          case NOT_CHECKED ->
              new ExpectedFindings(truth).mayLeaveUnchecked(node)
                  || isReadOnlyAfterConfirmation(node);
          case STUCK -> false; // The log resolves it.
          case EXEMPT -> mayBeExempt(node) && !new ExpectedFindings(truth).wasSeenToLag(node);
        };
    require(
        isJustified,
        "nothing justifies the result %s %s: %s",
        result.status(),
        node.name(),
        result.detail());
  }

  /**
   * Returns whether a stuck fault left only a stalled replica to be read, so that the sweep wrote
   * to the keys that it lacked before {@code node} could show them.
   */
  private boolean isReadOnlyAfterConfirmation(Node node) {
    List<String> peers =
        truth.streamNodes(database).filter(peer -> !peer.isDefective()).map(Node::name).toList();
    return !node.isDefective()
        && database.lacksRecentAppend()
        && database.reads.wasUnreadAtFirstConfirmation(node.index())
        && truth.run.recorders.getRecords().stream()
            .anyMatch(
                record ->
                    record instanceof FaultRecord fault
                        && fault.listStuckNodes().containsAll(peers));
  }

  /** An unpinned read needs a quorum, which a broken node and an absent one together prevent. */
  private boolean losesQuorumToDefect(Node node) {
    return !database.pinsReads
        && truth.isBroken(truth.getDefectiveNode(database))
        && new ExpectedFindings(truth).missesRecovery(node);
  }

  private boolean mayBeExempt(Node node) {
    return !database.pinsReads
        || (node.isDefective() && database.hasUnreadableNode)
        || truth.mayBeExempt(node)
        || new ExpectedFindings(truth).isListedAsStuck(node);
  }
}
