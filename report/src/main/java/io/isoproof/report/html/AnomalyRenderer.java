package io.isoproof.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.report.CheckReport;
import io.isoproof.report.IncidentRow;
import io.isoproof.report.ProofFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Renders anomalies within {@link Limits#MAX_ANOMALY_BYTES}. One thread owns an instance. */
final class AnomalyRenderer {
  private final CheckReport report;
  private final Path outputDirectory;
  private final TimeAxis axis;
  private final List<FaultView> faults;
  private final Map<String, IncidentRow> incidentsByPath = new HashMap<>();
  private int remainingBytes = Limits.MAX_ANOMALY_BYTES;

  AnomalyRenderer(CheckReport report, Path outputDirectory, TimeAxis axis, List<FaultView> faults) {
    this.report = report;
    this.outputDirectory = outputDirectory;
    this.axis = axis;
    this.faults = faults;
    report
        .listIncidentRows()
        .forEach(row -> row.incident().proofs().forEach(path -> incidentsByPath.put(path, row)));
  }

  /** Each type gets an equal share of the remaining bytes, so that none displaces another. */
  List<AnomalyGroup> renderGroups(List<ProofFile> files) {
    Map<AnomalyType, List<ProofFile>> filesByType =
        files.stream()
            .collect(groupingBy(file -> file.proof().type(), LinkedHashMap::new, toList()));
    List<AnomalyGroup> groups = new ArrayList<>();
    filesByType.forEach(
        (type, examples) ->
            groups.add(
                renderGroup(
                    type, examples, remainingBytes / (filesByType.size() - groups.size()))));
    return groups;
  }

  private AnomalyGroup renderGroup(AnomalyType type, List<ProofFile> files, int maxBytes) {
    List<String> rendered = new ArrayList<>();
    List<ProofFile> omittedFiles = new ArrayList<>();
    int usedBytes = 0;
    for (ProofFile file : files) {
      Explanation explanation = ProofExplainer.explainProof(file.proof());
      if (!explanation.isComplete()) {
        omittedFiles.add(file);
        continue;
      }
      List<Integer> clusterIndexes = report.listClusterIndexes(file.proof());
      AnomalyView view =
          new AnomalyView(
              file,
              incidentsByPath.get(file.path()),
              explanation,
              file.formatVerifyCommand(outputDirectory, report.historyPath()),
              axis,
              clusterIndexes,
              faults.stream().filter(fault -> fault.affectsAnyCluster(clusterIndexes)).toList());
      String html = Templates.renderTemplate("anomaly.jte", view);
      int byteCount = html.getBytes(UTF_8).length;
      if (usedBytes + byteCount > maxBytes) {
        omittedFiles.add(file);
        continue;
      }
      usedBytes += byteCount;
      rendered.add(html);
    }
    remainingBytes -= usedBytes;
    return new AnomalyGroup(type, rendered, omittedFiles);
  }
}
