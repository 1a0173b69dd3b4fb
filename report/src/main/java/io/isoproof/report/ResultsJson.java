package io.isoproof.report;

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
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ControlRecord.CoordinatorStarted;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.FaultKind;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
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
  public static final String ANOMALIES_FIELD = "anomalies";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private static final Map<FaultKind, String> PARAMETER_BY_FAULT_KIND =
      Map.of(
          FaultKind.PARTITION,
          "shape",
          FaultKind.PACKET_LOSS,
          "loss-percent",
          FaultKind.CLOCK_OFFSET,
          "offset-millis");

  private ResultsJson() {}

  public static String formatReport(CheckReport report) {
    StringWriter text = new StringWriter();
    printReport(report, text);
    return text.toString();
  }

  /** Writes the text of {@link #formatReport} without holding all of it. */
  public static void printReport(CheckReport report, Writer output) {
    try {
      createContent(report).writeTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static JsonDocuments.Content createContent(CheckReport report) {
    CheckResult result = report.result();
    ObjectNode root = MAPPER.createObjectNode();
    root.set("valid?", encodeVerdict(result.verdict()));
    root.set("anomaly-types", encodeSortedNames(result.proofs().keySet()));
    root.set("not", encodeSortedNames(result.violatedModels().not()));
    root.set("also-not", encodeSortedNames(result.violatedModels().alsoNot()));
    root.put("outcome", report.formatOutcome());
    root.put("exit-code", report.outcome().kind().getExitCode());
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
    if (report.outcome().run() != null) {
      root.setAll(MAPPER.<ObjectNode>valueToTree(report.outcome().run()));
      root.set(
          "rate", MAPPER.valueToTree(WorkloadRate.measureRate(report, report.outcome().run())));
      root.set("clock-skew-bound", MAPPER.valueToTree(report.skewBound()));
    }
    report.runLog().findRunStart().ifPresent(start -> addRun(root, start, report.runLog()));
    ObjectNode digests = root.putObject(PROOF_FILES_FIELD);
    report.listAllProofFiles().forEach(file -> digests.put(file.path(), file.computeDigest()));
    ObjectNode anomalies = root.putObject(ANOMALIES_FIELD);
    for (ProofFile file : report.listProofFiles()) {
      for (int clusterIndex : report.listClusterIndexes(file.proof())) {
        int firstIndex =
            report
                .runLog()
                .findRunStart()
                .orElseThrow()
                .configuration()
                .database()
                .computeRunWideIndex(0);
        root.withArray("/clusters/" + (clusterIndex - firstIndex) + "/proofs").add(file.path());
      }
      anomalies
          .withArrayProperty(file.proof().type().toString())
          .add(ProofJson.toJsonTree(file.proof()));
    }
    return JsonDocuments.indentDocument(root);
  }

  private static void addRun(ObjectNode root, CoordinatorStarted start, RunLog runLog) {
    root.putObject("run")
        .put("id", start.runId())
        .put("name", start.configuration().name())
        .put("database", start.configuration().database().plugin())
        .put("seed", start.configuration().seed())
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

  private static ArrayNode encodeSortedNames(Collection<?> values) {
    ArrayNode names = MAPPER.createArrayNode();
    values.stream().map(Object::toString).sorted().forEach(names::add);
    return names;
  }
}
