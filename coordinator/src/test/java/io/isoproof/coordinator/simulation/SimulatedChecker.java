package io.isoproof.coordinator.simulation;

import static java.util.stream.Collectors.toMap;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.LiveCheck;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys;
import io.isoproof.proof.Proof;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.transport.Json;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A live checker, which runs the real {@link LiveCheck} and {@link CheckOutcome}. */
final class SimulatedChecker extends SimulatedProcess {
  private final SimulatedRun run;
  private final Consumer<Object> output;
  private CheckerMessage request;
  private final Set<AnnouncedAnomaly> anomalies = new LinkedHashSet<>();
  private long nextSearchMillis;
  private long nextProgressMillis;
  private long requestMillis;
  private long queryId;
  private long queryEndMillis;
  private Long finishMillis;
  private boolean proofWritten;

  SimulatedChecker(SimulatedMachine machine, SimulatedRun run, Consumer<Object> output) {
    super(machine, TestConfiguration.CHECKER_NAME);
    this.run = run;
    this.output = output;
    run.checkerMachines.add(machine);
  }

  @Override
  boolean usesPipes() {
    return true;
  }

  @Override
  boolean canReach(SimulatedProcess other) {
    return super.canReach(other)
        && !(machine.checkerCutOff && other instanceof SimulatedRecorders.RecorderProcess);
  }

  @Override
  void receiveMessage(Object message) {
    request = Json.MAPPER.convertValue(message, CheckerMessage.class);
    if (request instanceof CheckerMessage.Query query && query.requestId() != queryId) {
      queryId = query.requestId();
      queryEndMillis = simulator.getNowMillis() + run.queryMillis;
    }
    requestMillis = simulator.getNowMillis();
  }

  @Override
  void processTick() {
    if (simulator.getNowMillis() >= nextProgressMillis) {
      nextProgressMillis = simulator.getNowMillis() + 1_000;
      output.accept(
          new CheckerMessage.Progress(
              (long) SimulatedWorker.TRANSACTIONS_PER_TICK * run.history.transactions.size(),
              !run.recorders.hasMajority(this),
              List.copyOf(anomalies),
              Map.of(),
              proofWritten));
    }
    searchAnomalies();
    if (request instanceof CheckerMessage.Query query
        && simulator.getNowMillis() >= queryEndMillis
        && run.recorders.hasMajority(this)
        && (machine.checkerHasGaps
            || !run.delaysGaplessListings
            || simulator.getNowMillis() - requestMillis > 500)) {
      request = null;
      answerQuery(query);
    } else if (request instanceof CheckerMessage.FinishCheck finish
        && run.recorders.canReachAny(this)
        && hasCheckTimeElapsed()
        && simulator.drawBoolean(0.8)) {
      request = null;
      finishCheck(finish);
    }
  }

  private boolean hasCheckTimeElapsed() {
    if (finishMillis == null) {
      finishMillis = simulator.getNowMillis() + machine.finalCheckMillis;
    }
    return simulator.getNowMillis() >= finishMillis;
  }

  /** To save time, it searches only until the first proof, and only if one can exist. */
  private void searchAnomalies() {
    if (anomalies.isEmpty()
        && simulator.getNowMillis() >= nextSearchMillis
        && run.recorders.hasMajority(this)
        && run.databases.stream().anyMatch(SimulatedDatabase::isAbortedValueRead)) {
      nextSearchMillis = simulator.getNowMillis() + 5_000;
      try (LiveCheck check = run.history.openCheck()) {
        announceAnomalies(check.computeInterimResult());
      }
    }
  }

  private void announceAnomalies(CheckResult result) {
    for (Proof proof : result.proofs().values().stream().flatMap(List::stream).toList()) {
      AnnouncedAnomaly anomaly = ProofClusters.createAnnouncement(proof);
      if (anomalies.add(anomaly)) {
        proofWritten |= !machine.diskFull;
        output.accept(new CheckerMessage.AnomalyProven(anomaly, proofWritten));
      }
    }
  }

  private void answerQuery(CheckerMessage.Query query) {
    if (machine.checkerHasGaps) {
      output.accept(
          query instanceof CheckerMessage.ListDigests
              ? new CheckerMessage.DigestsListed(query.requestId(), null)
              : new IncompleteKeys(query.requestId(), Map.of(), true));
    } else if (run.history.answerQuery(query) instanceof IncompleteKeys keys) {
      Map<Integer, IncompleteKeys.Page> pages = new TreeMap<>(keys.pageByCluster());
      pages.replaceAll((_, page) -> truncatePage(page, run.pageKeyCount));
      if (!pages.equals(keys.pageByCluster())) {
        run.observer.truncatedQueryIds.add(query.requestId());
      }
      output.accept(new IncompleteKeys(query.requestId(), pages, false));
    } else {
      output.accept(run.history.answerQuery(query));
    }
  }

  private static IncompleteKeys.Page truncatePage(IncompleteKeys.Page page, int keyCount) {
    return page.keys().size() <= keyCount
        ? page
        : new IncompleteKeys.Page(
            page.keys().subList(0, keyCount),
            page.expectedLengths().subList(0, keyCount),
            page.lengthsByNode().entrySet().stream()
                .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().subList(0, keyCount))),
            page.keys().get(keyCount));
  }

  private void finishCheck(CheckerMessage.FinishCheck finish) {
    List<ControlRecord> records = new ArrayList<>(run.recorders.getRecords());
    finish.unacknowledgedRecords().stream()
        .filter(record -> !records.contains(record))
        .forEach(records::add);
    records.addAll(run.history.activities);
    RunLog log = new RunLog(records);
    boolean isSealed = finish.sealedLengths() != null;
    CheckOutcome outcome =
        CheckOutcome.decideOutcome(
            isSealed ? run.history.checkHistory() : run.history.checkUnsealedHistory(), log);
    RunOutcome.Kind kind = outcome.kind();
    Invariants.require(
        isSealed || kind == RunOutcome.Kind.UNKNOWN, "a history with a gap is %s", kind);
    Invariants.require(
        outcome.findings().stream()
                .map(Finding::getOutcome)
                .findFirst()
                .orElse(RunOutcome.Kind.VALID)
            == kind,
        "the outcome is %s, but the findings are %s",
        kind,
        outcome.findings());
    announceAnomalies(outcome.result());
    run.observeResults(log, kind);
    machine.resultLog = log;
    output.accept(
        new CheckerMessage.CheckFinished(
            kind,
            outcome.result().reason(),
            "/results",
            isSealed,
            0,
            !machine.diskFull,
            finish.unacknowledgedRecords().size()));
  }
}
