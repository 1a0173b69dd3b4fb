package io.isoproof.run.outcome;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.history.digest.ReleasedDigests;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.ExportedFault;
import io.isoproof.history.jepsen.ExportedRun;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.OrderScope;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Selects the control records without which an export could pass although its run does not. */
public final class ExportRecords {
  private ExportRecords() {}

  /** Returns the records, as JSON, for the part of {@code history} that {@code filter} keeps. */
  public static List<String> selectRecords(HistorySource history, ExportFilter filter) {
    RunLog log = RunLog.readFromHistory(history);
    List<String> records = new ArrayList<>();
    CheckOutcome.summarizeDurability(log).map(ControlRecord::encodeJson).ifPresent(records::add);
    if (filter.equals(ExportFilter.ALL)) {
      for (AnomalyType type : listProvenOrderTypes(history, log)) {
        records.add(new ControlRecord.AnomalyAnnounced(0, type.toString()).encodeJson());
      }
      records.addAll(ReleasedDigests.selectRecords(history));
    }
    return records;
  }

  /** Returns the time origin of the reports, and the faults that took effect. */
  public static ExportedRun describeRun(HistorySource history) {
    RunLog log = RunLog.readFromHistory(history);
    return new ExportedRun(
        log.findWorkloadStartMillis().map(millis -> 1000 * millis).orElse(null), listFaults(log));
  }

  private static List<ExportedFault> listFaults(RunLog log) {
    return log.getFaults().stream()
        .filter(FaultRecord::effective)
        .map(
            fault ->
                new ExportedFault(
                    fault.id(),
                    fault.specification().formatDescription(),
                    1000 * fault.computeStartMillis(),
                    1000
                        * Objects.requireNonNullElse(
                            fault.appliedAtMillis(), fault.computeStartMillis()),
                    fault.healedAtMillis() == null ? null : 1000 * fault.healedAtMillis()))
        .toList();
  }

  /**
   * Returns the proven types with process or real-time edges. An export has the order of the main
   * timeline only, and only a check finds the anomalies of a supplementary one.
   */
  private static Set<AnomalyType> listProvenOrderTypes(HistorySource history, RunLog log) {
    Set<AnomalyType> types = EnumSet.allOf(AnomalyType.class);
    List<String> announcedTypes = AnnouncedAnomaly.listTypes(log.getAnnouncedAnomalies());
    types.removeIf(type -> !announcedTypes.contains(type.toString()));
    if (!history.listSupplementaryTimelines().isEmpty()) {
      CheckOptions options =
          CheckOptions.forModels(ConsistencyModel.STRICT_SERIALIZABLE).withAllModels(true);
      CheckResult result = Checker.checkTransactions(history, options);
      types.addAll(result.proofs().keySet());
      types.addAll(result.permittedProofs().keySet());
    }
    types.removeIf(type -> type.getOrderScope() == OrderScope.NONE);
    return types;
  }
}
