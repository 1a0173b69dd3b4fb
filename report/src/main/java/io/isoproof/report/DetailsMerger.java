package io.isoproof.report;

import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.HealthCheck.Status;
import io.isoproof.run.outcome.RunDuration;
import io.isoproof.run.outcome.TransactionCounts;
import io.isoproof.run.state.RunManifest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the {@link RunDetails} of the cells that have a result. */
record DetailsMerger(RunManifest manifest, List<CellResult> cells) {
  private static final List<Status> HEALTH_PRECEDENCE =
      List.of(
          Status.FAILED, Status.NOT_CHECKED, Status.PARTLY_CHECKED, Status.PASSED, Status.SKIPPED);

  RunDetails mergeDetails() {
    return new RunDetails(
        RunIdentity.identifyRun(
            manifest.runId(),
            manifest.configuration(),
            streamValues(details -> details.run().startTimeMillis())
                .min(Long::compare)
                .orElse(null),
            streamValues(details -> details.run().workloadStartTimeMillis())
                .min(Long::compare)
                .orElse(null),
            (int) sumValues(details -> details.run().coordinatorCount())),
        cells.stream().map(CellRow::describeCell).toList(),
        cells.stream().flatMap(this::listClusters).toList(),
        streamValues(RunDetails::duration)
            .min(Comparator.comparingLong(RunDuration::actualMillis))
            .orElse(null),
        streamValues(RunDetails::coverage).reduce(Coverage::addCoverage).orElse(null),
        TransactionCounts.mergeCounts(streamValues(RunDetails::workload).toList()),
        mergeHealthChecks(),
        sumValues(RunDetails::nodeMachineCount),
        sumValues(RunDetails::lostNodeMachineCount),
        new WorkloadRate(
            Math.round(manifest.configuration().workload().rate()),
            sumValues(details -> details.rate().actual())),
        streamValues(RunDetails::latency).reduce(TransactionLatency::computeMaxima).orElse(null),
        streamValues(RunDetails::clockSkewBound).reduce(SkewBound::computeMaxima).orElse(null),
        concatenateElements(RunDetails::faults),
        concatenateElements(RunDetails::interruptions),
        concatenateElements(RunDetails::processExits),
        concatenateElements(RunDetails::recorderReplacements),
        concatenateElements(RunDetails::skippedFaults),
        concatenateElements(RunDetails::lostMachines),
        concatenateElements(RunDetails::returnedMachines),
        mergeConvergence().orElse(null),
        concatenateElements(RunDetails::phases),
        concatenateElements(RunDetails::resourceUsage),
        streamValues(RunDetails::timeToVerdict)
            .max(Comparator.comparingLong(millis -> millis.getOrDefault("total-millis", 0L)))
            .orElse(Map.of()));
  }

  private Stream<RunDetails> streamDetails() {
    return cells.stream().flatMap(cell -> cell.findDetails().stream());
  }

  /** Returns the values of {@code field} that are not null. */
  private <T> Stream<T> streamValues(Function<RunDetails, @Nullable T> field) {
    return streamDetails().flatMap(details -> Stream.ofNullable(field.apply(details)));
  }

  private long sumValues(ToLongFunction<RunDetails> field) {
    return streamDetails().mapToLong(field).sum();
  }

  /** Gives each element the name of its cell. */
  private <T> List<CellScoped<T>> concatenateElements(
      Function<RunDetails, List<CellScoped<T>>> field) {
    return cells.stream()
        .flatMap(
            cell ->
                cell.findDetails().map(field).orElse(List.of()).stream()
                    .map(element -> new CellScoped<>(cell.cell().name(), element.value())))
        .toList();
  }

  private Optional<Convergence> mergeConvergence() {
    List<CellScoped<Convergence.Node>> nodes =
        concatenateElements(
            details -> details.convergence() == null ? List.of() : details.convergence().nodes());
    List<String> exemptNodes =
        streamValues(RunDetails::convergence).flatMap(cell -> cell.exemptNodes().stream()).toList();
    return streamValues(RunDetails::convergence)
        .map(Convergence::keyCount)
        .max(Long::compare)
        .map(keyCount -> new Convergence(keyCount, nodes, exemptNodes));
  }

  private Stream<ClusterRow> listClusters(CellResult cell) {
    String cellName = cell.cell().name();
    if (!cell.hasResults()) {
      int nodeCount = manifest.configuration().database().nodeCount();
      String reason = cellName + " has no result.";
      return cell.listClusterNames().stream()
          .map(
              name ->
                  new ClusterRow(
                      name,
                      cellName,
                      "unknown",
                      reason,
                      null,
                      nodeCount,
                      0,
                      List.of(),
                      new TreeMap<>(),
                      new TreeMap<>(),
                      Map.of()));
    }
    return cell.findDetails().orElseThrow().clusters().stream()
        .map(
            row ->
                new ClusterRow(
                    row.name(),
                    cellName,
                    row.outcome(),
                    row.reason(),
                    row.coverage(),
                    row.nodeCount(),
                    row.readNodeCount(),
                    row.proofs().stream().map(cell::resolvePath).toList(),
                    row.options(),
                    row.server(),
                    row.versions()));
  }

  /** A check has its worst status in any cell, and a cell without a result has not made it. */
  private List<HealthCheck> mergeHealthChecks() {
    Map<String, Map<String, HealthCheck>> checksByNameAndCell = new LinkedHashMap<>();
    for (CellResult cell : cells) {
      for (HealthCheck check : cell.findDetails().map(RunDetails::health).orElse(List.of())) {
        checksByNameAndCell
            .computeIfAbsent(check.name(), _ -> new LinkedHashMap<>())
            .put(cell.cell().name(), check);
      }
    }
    return checksByNameAndCell.entrySet().stream()
        .map(entry -> mergeHealthCheck(entry.getKey(), entry.getValue()))
        .toList();
  }

  private HealthCheck mergeHealthCheck(String name, Map<String, HealthCheck> checkByCell) {
    if (checkByCell.values().stream().allMatch(check -> check.status() == Status.SKIPPED)) {
      return checkByCell.values().iterator().next();
    }
    HealthCheck missingCheck = new HealthCheck(name, Status.NOT_CHECKED, "no result");
    Map<Status, List<String>> detailsByStatus =
        cells.stream()
            .map(cell -> cell.cell().name())
            .collect(
                Collectors.groupingBy(
                    cell -> checkByCell.getOrDefault(cell, missingCheck).status(),
                    Collectors.mapping(
                        cell -> cell + ": " + checkByCell.getOrDefault(cell, missingCheck).detail(),
                        Collectors.toList())));
    Map.Entry<Status, List<String>> worst =
        detailsByStatus.entrySet().stream()
            .min(Comparator.comparingInt(entry -> HEALTH_PRECEDENCE.indexOf(entry.getKey())))
            .orElseThrow();
    return new HealthCheck(name, worst.getKey(), HealthCheck.joinFindings(worst.getValue()));
  }
}
