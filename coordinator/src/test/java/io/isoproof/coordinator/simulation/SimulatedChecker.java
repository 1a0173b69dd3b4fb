package io.isoproof.coordinator.simulation;

import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.transport.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A live checker, which decides the outcome with the real {@link CheckOutcome}. */
final class SimulatedChecker extends SimulatedProcess {
  private final SimulatedRun run;
  private final Consumer<Object> output;
  private CheckerMessage request;
  private boolean anomalyReported;
  private long nextProgressMillis;
  private long requestMillis;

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
    requestMillis = simulator.getNowMillis();
  }

  @Override
  void processTick() {
    if (simulator.getNowMillis() >= nextProgressMillis) {
      nextProgressMillis = simulator.getNowMillis() + 1_000;
      output.accept(
          new CheckerMessage.Progress(
              getCpuMillis(),
              !run.recorders.hasMajority(this),
              run.history.findAnomaly().filter(_ -> anomalyReported).map(Object::toString).stream()
                  .toList()));
    }
    if (!anomalyReported
        && run.history.findAnomaly().isPresent()
        && run.recorders.hasMajority(this)) {
      anomalyReported = true;
      output.accept(new CheckerMessage.AnomalyProven(run.history.findAnomaly().get().toString()));
    }
    if (request instanceof CheckerMessage.ListIncompleteKeys listing
        && run.recorders.hasMajority(this)
        && (machine.checkerHasGaps
            || !run.delaysGaplessListings
            || simulator.getNowMillis() - requestMillis > 500)) {
      request = null;
      List<Long> keys = run.history.listIncompleteKeys();
      output.accept(
          new CheckerMessage.IncompleteKeys(
              listing.requestId(),
              keys,
              keys.stream().map(run.history::getAcknowledgedLength).toList(),
              null,
              machine.checkerHasGaps,
              listMismatchedDigests()));
    } else if (request instanceof CheckerMessage.FinishCheck finish
        && run.recorders.canReachAny(this)
        && simulator.drawBoolean(0.5)) {
      request = null;
      finishCheck(finish);
    }
  }

  private List<RangeDigest> listMismatchedDigests() {
    Map<Integer, RangeDigest> digestsByRange = new TreeMap<>();
    for (ControlRecord record : run.recorders.getRecords()) {
      if (record instanceof ControlRecord.RangesDigested digested) {
        digested.digests().forEach(digest -> digestsByRange.put(digest.range(), digest));
      }
    }
    return digestsByRange.values().stream().filter(digest -> digest.low() != 0).toList();
  }

  private void finishCheck(CheckerMessage.FinishCheck finish) {
    List<ControlRecord> records = new ArrayList<>(run.recorders.getRecords());
    finish.unacknowledgedRecords().stream()
        .filter(record -> !records.contains(record))
        .forEach(records::add);
    records.addAll(run.history.activities);
    RunLog log = new RunLog(records);
    CheckOutcome outcome = CheckOutcome.decideOutcome(run.history.checkHistory(), log);
    // A history without a single record is empty, which the real checker calls unknown.
    RunOutcome.Kind kind = log.findRunStart().isEmpty() ? RunOutcome.Kind.UNKNOWN : outcome.kind();
    run.observeResults(log, kind);
    output.accept(new CheckerMessage.CheckFinished(kind, outcome.result().reason(), "/results", 0));
  }
}
