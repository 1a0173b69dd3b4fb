package io.isoproof.report.explain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isoproof.api.StatementFormatter;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.run.config.TestFileFormatter;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** The files of a bug report, in memory. Owned by one thread. */
public final class BugBundle {
  public static final String SUMMARY_FILE = "README.md";

  /** The logs get what the other files leave of this. Only a proof of megabytes exceeds it. */
  private static final long MAX_BYTE_COUNT = 4_500_000;

  private static final long MAX_LOG_BYTE_COUNT = 3_000_000;
  private static final long MIN_LOG_BYTE_COUNT = 400_000;
  private static final long MAX_PLAIN_PROOF_BYTE_COUNT = 1_000_000;
  private static final int MAX_SCHEDULED_FAULT_COUNT = 3_000;

  private final BugSubject subject;
  private final UnaryOperator<String> redactor;
  private final Map<String, byte[]> contentsByPath = new LinkedHashMap<>();
  private final Map<String, String> descriptionsByPath = new LinkedHashMap<>();
  private final List<String> omissions;

  private BugBundle(BugSubject subject, UnaryOperator<String> redactor, List<String> omissions) {
    this.subject = subject;
    this.redactor = redactor;
    this.omissions = new ArrayList<>(omissions);
  }

  /**
   * Collects the files.
   *
   * @param cluster null if no run recorded the history
   * @param timelines null if the history is not at hand
   * @param redactor removes secrets from a line. It must be thread-safe
   * @param omissions a sentence for each part that the caller could not supply
   */
  public static BugBundle assembleBundle(
      BugSubject storedSubject,
      @Nullable TestedCluster cluster,
      @Nullable KeyTimelines timelines,
      UnaryOperator<String> redactor,
      List<String> omissions)
      throws IOException {
    ErrorRedactor errorRedactor = new ErrorRedactor(redactor);
    BugSubject subject = errorRedactor.redactSubject(storedSubject);
    BugBundle bundle = new BugBundle(subject, redactor, omissions);
    Proof proof = subject.proof();
    List<KeyTimeline> proofTimelines =
        proof == null || timelines == null
            ? List.of()
            : timelines.selectTimelines(CitedAppends.collectCitations(proof)).stream()
                .map(errorRedactor::redactTimeline)
                .toList();
    BugMoments moments = BugMoments.locateSubject(subject, cluster, proofTimelines);
    if (proof != null) {
      Explanation explanation = ProofExplainer.explainProof(proof);
      bundle.addProof(proof);
      bundle.addTimelines(
          proofTimelines, timelines != null && timelines.complete(), explanation, moments);
      if (cluster != null) {
        bundle.addStatements(cluster, proof, explanation);
      }
    } else if (subject.incident() != null) {
      bundle.omissions.add(
          "No proof: the checker counted this incident, but kept no example of it.");
    }
    if (cluster != null) {
      bundle.addTestFile(cluster, moments);
      bundle.addLogs(cluster, moments);
    }
    bundle.addFile(
        SUMMARY_FILE,
        new BugSummary(subject, cluster, moments, redactor)
            .formatMarkdown(bundle.descriptionsByPath, bundle.omissions));
    return bundle;
  }

  private void addProof(Proof proof) throws IOException {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    JsonDocuments.writeContent(JsonDocuments.indentDocument(ProofJson.toJsonTree(proof)), json);
    boolean isCompressed = json.size() > MAX_PLAIN_PROOF_BYTE_COUNT;
    String path = isCompressed ? "proof.json.gz" : "proof.json";
    contentsByPath.put(path, isCompressed ? compressBytes(json.toByteArray()) : json.toByteArray());
    try (InputStream script = BugBundle.class.getResourceAsStream("verify_proof.py")) {
      contentsByPath.put("verify_proof.py", requireNonNull(script).readAllBytes());
    }
    descriptionsByPath.put(
        path,
        "The proof. `%spython3 verify_proof.py proof.json` checks it, with Python 3.10 alone."
            .formatted(isCompressed ? "gunzip proof.json.gz && " : ""));
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  private void addTimelines(
      List<KeyTimeline> timelines,
      boolean isComplete,
      Explanation explanation,
      BugMoments moments) {
    if (timelines.isEmpty()) {
      omissions.add(
          "No timelines: the run directory lacks the history. On a fleet, run 'isoproof fetch' first.");
      return;
    }
    addFile(
        "timelines.txt",
        TimelineText.formatTimelines(timelines, isComplete, explanation, moments.faults()));
    descriptionsByPath.put(
        "timelines.txt",
        "The transactions on each of the proof's keys, for up to %d keys."
            .formatted(CitedAppends.MAX_TIMELINE_COUNT));
  }

  private void addStatements(TestedCluster cluster, Proof proof, Explanation explanation) {
    if (cluster.formatter() != null) {
      try {
        addScript(cluster.formatter(), cluster, proof, explanation);
        return;
      } catch (RuntimeException e) {
        omissions.add(
            "No statements in the database's language: " + ErrorMessages.describeError(e));
      }
    }
    addScript(new NeutralFormatter(), cluster, proof, explanation);
  }

  private void addScript(
      StatementFormatter formatter, TestedCluster cluster, Proof proof, Explanation explanation) {
    String path = "statements." + formatter.getFileExtension();
    addFile(
        path,
        StatementScript.formatScript(
            formatter,
            cluster.configuration().workload().options(),
            explanation,
            CitedAppends.collectCitations(proof)));
    descriptionsByPath.put(path, "What each of the proof's transactions sent and read.");
  }

  private void addTestFile(TestedCluster cluster, BugMoments moments) {
    List<ScheduledFault> faults =
        TestFileFormatter.listClusterFaults(cluster.configuration(), cluster.index());
    long elapsedMillis = getFirstWriteMillis(moments) - subject.findOriginMillis().orElse(0L);
    Map<String, String> options =
        new HashMap<>(cluster.configuration().database().resolveOptions(cluster.index()));
    options.putAll(cluster.localOptions());
    options.replaceAll((_, value) -> redactor.apply(value));
    String test =
        TestFileFormatter.formatTest(
            cluster.configuration(),
            cluster.index(),
            cluster.settings(),
            options,
            faults.stream()
                .sorted(
                    Comparator.comparingLong(
                        fault -> Math.abs(fault.startMillis() - elapsedMillis)))
                .limit(MAX_SCHEDULED_FAULT_COUNT)
                .sorted(Comparator.comparingLong(ScheduledFault::startMillis))
                .toList());
    addFile("test.yaml", test);
    descriptionsByPath.put(
        "test.yaml",
        "`isoproof run test.yaml` repeats this cluster's workload and %s on one machine. The database's timing differs, so run it several times.%s"
            .formatted(
                faults.size() > MAX_SCHEDULED_FAULT_COUNT
                    ? "the nearest " + MAX_SCHEDULED_FAULT_COUNT + " faults"
                    : "faults",
                test.contains("\n    # ") ? " First complete the options that are comments." : ""));
  }

  private void addLogs(TestedCluster cluster, BugMoments moments) {
    Map<String, List<NodeLog>> logsByNode =
        cluster.logs().stream()
            .collect(Collectors.groupingBy(NodeLog::node, LinkedHashMap::new, Collectors.toList()));
    List<String> nodesWithoutLog =
        cluster.listProcesses(TargetRole.DATABASE).stream()
            .filter(node -> !logsByNode.containsKey(node))
            .toList();
    if (!nodesWithoutLog.isEmpty()) {
      omissions.add(
          cluster.configuration().database().managesNodes()
              ? "No logs of "
                  + String.join(", ", nodesWithoutLog)
                  + ": the run directory has no redacted copy."
              : "No logs: the run attached to running nodes. Add their logs "
                  + describeWindows(moments)
                  + ".");
    }
    if (logsByNode.isEmpty()) {
      return;
    }
    long maxNodeByteCount =
        Math.clamp(MAX_BYTE_COUNT - countBytes(), MIN_LOG_BYTE_COUNT, MAX_LOG_BYTE_COUNT)
            / logsByNode.size();
    logsByNode.entrySet().parallelStream()
        .map(
            entry ->
                Map.entry(entry.getKey(), excerptLogs(entry.getValue(), moments, maxNodeByteCount)))
        .forEachOrdered(entry -> addFile("logs/" + entry.getKey() + ".log", entry.getValue()));
    descriptionsByPath.put("logs/", "Each node's lines " + describeWindows(moments) + ".");
  }

  private String excerptLogs(List<NodeLog> logs, BugMoments moments, long maxByteCount) {
    LogExcerpt excerpt =
        new LogExcerpt(
            maxByteCount, moments.listWriteMillisOnNode(logs.getFirst().node(), subject));
    excerpt.addLogs(
        logs.stream().map(log -> moments.createLogReader(log, subject)).toList(),
        subject.findRunPeriod());
    return excerpt.formatText(redactor);
  }

  private static long getFirstWriteMillis(BugMoments moments) {
    return moments.writeMillis().isEmpty() ? 0 : moments.writeMillis().getFirst();
  }

  private static String describeWindows(BugMoments moments) {
    return moments.logWindows().isEmpty()
        ? "of the run's end"
        : moments.logWindows().stream()
            .map(
                window ->
                    "from %s to %s"
                        .formatted(
                            WallClock.formatMillis(window.startMillis()),
                            WallClock.formatMillis(window.endMillis())))
            .collect(Collectors.joining(", and "));
  }

  private void addFile(String path, String text) {
    contentsByPath.put(path, text.getBytes(UTF_8));
  }

  public long countBytes() {
    return contentsByPath.values().stream().mapToLong(content -> content.length).sum();
  }

  public List<String> listPaths() {
    return List.copyOf(contentsByPath.keySet());
  }

  /** Returns a sentence for each part that the bundle lacks. */
  public List<String> listOmissions() {
    return List.copyOf(omissions);
  }

  /** Writes the summary last, and replaces no file. */
  public void writeFiles(Path directory) throws IOException {
    for (Map.Entry<String, byte[]> file : contentsByPath.entrySet()) {
      Path path = directory.resolve(file.getKey());
      Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
      Files.write(path, file.getValue(), StandardOpenOption.CREATE_NEW);
    }
  }
}
