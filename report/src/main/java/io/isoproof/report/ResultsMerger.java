package io.isoproof.report;

import static io.isoproof.report.ResultsJson.MAPPER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.HealthCheck.Status;
import io.isoproof.run.state.RunManifest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Merges the fields that only a run has in results.json, over the cells that have a result. */
record ResultsMerger(RunManifest manifest, List<CellResult> cells) {
  static final String MACHINE_COUNT_FIELD = "node-machine-count";
  static final String LOST_MACHINE_COUNT_FIELD = "lost-node-machine-count";

  /** The arrays that are concatenated. Each element gets the name of its {@code cell}. */
  private static final List<String> CONCATENATED_FIELDS =
      List.of(
          "faults",
          "interruptions",
          "process-exits",
          "recorder-replacements",
          "skipped-faults",
          "lost-machines",
          "returned-machines",
          "phases",
          "resource-usage");

  private static final List<Status> HEALTH_PRECEDENCE =
      List.of(
          Status.FAILED, Status.NOT_CHECKED, Status.PARTLY_CHECKED, Status.PASSED, Status.SKIPPED);

  ObjectNode mergeRunFields() {
    ObjectNode root = MAPPER.createObjectNode();
    root.set("cells", MAPPER.valueToTree(cells.stream().map(ResultsMerger::encodeCell).toList()));
    root.set("clusters", MAPPER.valueToTree(cells.stream().flatMap(this::listClusters).toList()));
    streamValues("duration")
        .min(Comparator.comparingLong(duration -> duration.path("actual-millis").asLong()))
        .ifPresent(duration -> root.set("duration", duration));
    streamValues("coverage")
        .map(coverage -> MAPPER.convertValue(coverage, Coverage.class))
        .reduce(Coverage::addCoverage)
        .ifPresent(coverage -> root.set("coverage", MAPPER.valueToTree(coverage)));
    root.set("health", MAPPER.valueToTree(mergeHealthChecks()));
    for (String field : List.of(MACHINE_COUNT_FIELD, LOST_MACHINE_COUNT_FIELD)) {
      root.put(field, streamValues(field).mapToLong(JsonNode::asLong).sum());
    }
    root.putObject("rate")
        .put("planned", Math.round(manifest.configuration().workload().rate()))
        .put("actual", sumCounts("rate").path("actual").asLong());
    root.set(
        "clock-skew-bound",
        streamValues("clock-skew-bound").findAny().isEmpty()
            ? null
            : MAPPER.valueToTree(
                new SkewBound(
                    computeMax("clock-skew-bound", "median-micros"),
                    computeMax("clock-skew-bound", "max-micros"))));
    ObjectNode run = ResultsJson.putRunIdentity(root, manifest.runId(), manifest.configuration());
    streamValues("run")
        .mapToLong(cellRun -> cellRun.path("start-time-millis").asLong())
        .min()
        .ifPresent(millis -> run.put("start-time-millis", millis));
    run.put("coordinator-count", sumCounts("run").path("coordinator-count").asLong());
    CONCATENATED_FIELDS.forEach(field -> root.set(field, concatenateArrays("/" + field)));
    if (streamValues("convergence").findAny().isPresent()) {
      ObjectNode convergence = root.putObject("convergence");
      convergence.put("key-count", computeMax("convergence", "key-count"));
      convergence.set("nodes", concatenateArrays("/convergence/nodes"));
      convergence.set("exempt-nodes", concatenateArrays("/convergence/exempt-nodes"));
    }
    streamValues("time-to-verdict")
        .max(Comparator.comparingLong(time -> time.path("total-millis").asLong()))
        .ifPresent(time -> root.set("time-to-verdict", time));
    ObjectNode digests = root.putObject(ResultsJson.PROOF_FILES_FIELD);
    for (CellResult cell : cells) {
      cell.results()
          .path(ResultsJson.PROOF_FILES_FIELD)
          .forEachEntry((path, digest) -> digests.set(cell.resolvePath(path), digest));
    }
    return root;
  }

  /** Returns the values of {@code field} in the cells that have it. */
  Stream<JsonNode> streamValues(String field) {
    return cells.stream()
        .flatMap(cell -> Optional.ofNullable(cell.results().get(field)).stream())
        .filter(value -> !value.isNull());
  }

  /** Returns the sum of each integer in the objects {@code field}. */
  ObjectNode sumCounts(String field) {
    ObjectNode sums = MAPPER.createObjectNode();
    streamValues(field)
        .flatMap(JsonNode::propertyStream)
        .filter(entry -> entry.getValue().isIntegralNumber())
        .forEach(
            entry ->
                sums.put(
                    entry.getKey(),
                    sums.path(entry.getKey()).asLong() + entry.getValue().asLong()));
    return sums;
  }

  private long computeMax(String field, String property) {
    return streamValues(field).mapToLong(value -> value.path(property).asLong()).max().orElse(0);
  }

  private ArrayNode concatenateArrays(String pointer) {
    ArrayNode elements = MAPPER.createArrayNode();
    for (CellResult cell : cells) {
      for (JsonNode element : cell.results().at(pointer)) {
        elements.add(element instanceof ObjectNode object ? addCellName(cell, object) : element);
      }
    }
    return elements;
  }

  private static ObjectNode addCellName(CellResult cell, ObjectNode element) {
    return MAPPER.createObjectNode().put("cell", cell.cell().name()).setAll(element);
  }

  private static ObjectNode encodeCell(CellResult cell) {
    ObjectNode node =
        MAPPER
            .createObjectNode()
            .put("name", cell.cell().name())
            .put("outcome", cell.formatOutcome())
            .put("reason", cell.reason())
            .put("results", cell.hasResults() ? cell.resolvePath(ResultsJson.FILE_NAME) : null);
    node.set("clusters", MAPPER.valueToTree(cell.listClusterNames()));
    return node.set("agents", MAPPER.valueToTree(cell.cell().agents()));
  }

  private Stream<ClusterRow> listClusters(CellResult cell) {
    String cellName = cell.cell().name();
    if (!cell.hasResults()) {
      int nodeCount = manifest.configuration().database().nodeCount();
      String reason = cellName + " has no result.";
      return cell.listClusterNames().stream()
          .map(
              name ->
                  new ClusterRow(name, cellName, "unknown", reason, null, nodeCount, 0, List.of()));
    }
    return cell.results()
        .path("clusters")
        .valueStream()
        .map(cluster -> MAPPER.convertValue(cluster, ClusterRow.class))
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
                    row.proofs().stream().map(cell::resolvePath).toList()));
  }

  /** A check has its worst status in any cell, and a cell without a result has not made it. */
  private List<HealthCheck> mergeHealthChecks() {
    Map<String, Map<String, HealthCheck>> checksByNameAndCell = new LinkedHashMap<>();
    for (CellResult cell : cells) {
      for (JsonNode node : cell.results().path("health")) {
        HealthCheck check = MAPPER.convertValue(node, HealthCheck.class);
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
