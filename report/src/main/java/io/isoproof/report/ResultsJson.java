package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.FaultKind;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Formats a report as one JSON object with elle-cli's fields. The proofs can be large, so they come
 * last.
 */
public final class ResultsJson {
  public static final String FILE_NAME = "results.json";
  public static final String PROOF_FILES_FIELD = "proof-files";
  private static final String ANOMALIES_FIELD = "anomalies";

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** Reads fields back. The name of a field gives the type of the control records in it. */
  static final JsonMapper DECODER =
      MAPPER.rebuild().addMixIn(ControlRecord.class, WithoutTypeName.class).build();

  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  private interface WithoutTypeName {}

  private static final Map<FaultKind, String> PARAMETER_BY_FAULT_KIND =
      Map.of(
          FaultKind.PARTITION,
          "shape",
          FaultKind.PACKET_LOSS,
          "loss-percent",
          FaultKind.CLOCK_OFFSET,
          "offset-millis");

  private ResultsJson() {}

  public static String formatReport(Report report) {
    StringWriter text = new StringWriter();
    printReport(report, text);
    return text.toString();
  }

  /** Writes the text of {@link #formatReport} without holding all of it. */
  public static void printReport(Report report, Writer output) {
    try {
      report.createJson().writeTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the fields of {@code file}, except the proofs, which can be many megabytes. */
  public static ObjectNode readWithoutProofs(Path file) throws IOException {
    ObjectNode results = MAPPER.createObjectNode();
    try (JsonParser parser = MAPPER.createParser(file.toFile())) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals(ANOMALIES_FIELD)) {
          parser.skipChildren();
        } else {
          results.set(name, parser.readValueAsTree());
        }
      }
    }
    return results;
  }

  /** Returns the fields that every report has. */
  static ObjectNode encodeCheckResult(Report report) {
    CheckResult result = report.result();
    ObjectNode root = MAPPER.createObjectNode();
    root.set("valid?", encodeVerdict(result.verdict()));
    root.set("anomaly-types", encodeSortedNames(result.proofs().keySet()));
    root.set("not", encodeSortedNames(result.violatedModels().not()));
    root.set("also-not", encodeSortedNames(result.violatedModels().alsoNot()));
    root.put("outcome", report.formatOutcome());
    root.put("exit-code", report.getKind().getExitCode());
    root.put("reason", result.reason());
    root.put("history", report.historyPath());
    root.set("consistency-models", encodeSortedNames(result.models()));
    ObjectNode verdicts = root.putObject("model-verdicts");
    result
        .modelVerdicts()
        .forEach((model, verdict) -> verdicts.set(model.toString(), encodeVerdict(verdict)));
    root.set("permitted-anomaly-types", encodeSortedNames(result.permittedProofs().keySet()));
    root.set("gaps", MAPPER.valueToTree(result.gaps()));
    root.set("statistics", MAPPER.valueToTree(result.statistics()));
    return root;
  }

  static ObjectNode encodeWithoutProofs(CheckReport report) {
    ObjectNode root = encodeCheckResult(report);
    if (report.outcome().run() != null) {
      root.setAll(MAPPER.<ObjectNode>valueToTree(report.outcome().run()));
      root.set(
          "rate", MAPPER.valueToTree(WorkloadRate.measureRate(report, report.outcome().run())));
      root.set("clock-skew-bound", MAPPER.valueToTree(report.skewBound()));
    }
    report.runLog().findRunStart().ifPresent(start -> addRun(root, start, report.runLog()));
    ObjectNode digests = root.putObject(PROOF_FILES_FIELD);
    report.listAllProofFiles().forEach(file -> digests.put(file.path(), file.computeDigest()));
    for (ProofFile file : report.listProofFiles()) {
      List<String> clusterNames = report.listClusterNames(file);
      root.path("clusters")
          .valueStream()
          .filter(cluster -> clusterNames.contains(cluster.path("name").asText()))
          .forEach(cluster -> cluster.withArrayProperty("proofs").add(file.path()));
    }
    return root;
  }

  /** Returns the document of {@code root} and the proofs of {@code report}. */
  static JsonDocuments.Content addProofs(ObjectNode root, Report report) {
    ObjectNode anomalies = root.putObject(ANOMALIES_FIELD);
    for (ProofFile file : report.listProofFiles()) {
      anomalies
          .withArrayProperty(file.proof().type().toString())
          .add(ProofJson.toJsonTree(file.proof()));
    }
    return JsonDocuments.indentDocument(root);
  }

  static ObjectNode putRunIdentity(ObjectNode root, String runId, TestConfiguration configuration) {
    return root.putObject("run")
        .put("id", runId)
        .put("name", configuration.name())
        .put("database", configuration.database().plugin())
        .put("seed", configuration.seed());
  }

  private static void addRun(ObjectNode root, CoordinatorStarted start, RunLog runLog) {
    putRunIdentity(root, start.runId(), start.configuration())
        .put("start-time-millis", start.timeMillis())
        .put("coordinator-count", runLog.getCoordinatorStarts().size());
    root.putArray("faults")
        .addAll(runLog.getFaults().stream().map(ResultsJson::encodeFault).toList());
    root.set("interruptions", MAPPER.valueToTree(runLog.getNodeTimeline().listInterruptions()));
    root.set("process-exits", MAPPER.valueToTree(runLog.getProcessExits()));
    root.set("recorder-replacements", MAPPER.valueToTree(runLog.getRecorderReplacements()));
    root.set("skipped-faults", MAPPER.valueToTree(runLog.getSkippedFaults()));
    root.set("lost-machines", MAPPER.valueToTree(runLog.getMachines().getLostMachines()));
    root.set("returned-machines", MAPPER.valueToTree(runLog.getMachines().listReturnedMachines()));
    if (!runLog.listSweeps().isEmpty()) {
      root.set("convergence", encodeConvergence(runLog.listSweeps()));
    }
    root.set("phases", MAPPER.valueToTree(runLog.getPhases()));
    root.set("resource-usage", MAPPER.valueToTree(RoleSummary.summarizeRoles(runLog.getSamples())));
  }

  private static JsonNode encodeConvergence(List<ClusterSwept> sweeps) {
    ObjectNode root = MAPPER.createObjectNode();
    root.put("key-count", sweeps.stream().mapToLong(ClusterSwept::keyCount).max().orElse(0));
    ArrayNode nodes = root.putArray("nodes");
    ArrayNode exemptNodes = root.putArray("exempt-nodes");
    for (ClusterSwept sweep : sweeps) {
      for (ClusterSwept.NodeResult node : sweep.nodes()) {
        nodes.add(
            MAPPER
                .<ObjectNode>valueToTree(node)
                .put(
                    "failure", node.status() == ClusterSwept.Status.FAILED ? node.detail() : null));
        if (node.status() == ClusterSwept.Status.EXEMPT) {
          exemptNodes.add(node.node());
        }
      }
    }
    return root;
  }

  /** Omits the parameters that belong to other kinds of fault. */
  private static JsonNode encodeFault(FaultRecord fault) {
    ObjectNode node = MAPPER.valueToTree(fault);
    PARAMETER_BY_FAULT_KIND.forEach(
        (kind, parameter) -> {
          if (kind != fault.specification().kind()) {
            node.withObjectProperty("specification").remove(parameter);
          }
        });
    return node;
  }

  private static JsonNode encodeVerdict(Verdict verdict) {
    return verdict == Verdict.UNKNOWN
        ? TextNode.valueOf("unknown")
        : BooleanNode.valueOf(verdict == Verdict.VALID);
  }

  /** Returns unknown for a missing {@code value} too. */
  static Verdict decodeVerdict(JsonNode value) {
    if (!value.isBoolean()) {
      return Verdict.UNKNOWN;
    }
    return value.booleanValue() ? Verdict.VALID : Verdict.INVALID;
  }

  private static ArrayNode encodeSortedNames(Collection<?> values) {
    ArrayNode names = MAPPER.createArrayNode();
    values.stream().map(Object::toString).sorted().forEach(names::add);
    return names;
  }
}
