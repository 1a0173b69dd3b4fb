package io.isoproof.campaign.shrink;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.report.CellScoped;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunDetails;
import io.isoproof.report.RunIdentity;
import io.isoproof.report.RunResults;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileFormatter;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.workload.shape.Shape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stored run with an anomaly, reduced to the cluster of that anomaly's first incident. */
public final class FailedRun implements VariantWriter {
  private static final int MAX_READ_PROOF_COUNT = 16;

  private final RunFiles files;
  private final RunResults results;
  private final TestConfiguration configuration;
  private final LocalSettings settings;
  private final AnomalyType type;
  private final List<Incident> incidents;
  private final int clusterIndex;

  /**
   * Reads the run.
   *
   * @param requestedType null for the first type of the first incident
   * @param parser has the overrides that gave the run local options
   * @throws ConfigurationException if the run lacks the anomaly, or a local option is lost
   */
  public FailedRun(RunFiles files, @Nullable AnomalyType requestedType, TestFileParser parser)
      throws IOException {
    this.files = files.requireWholeRun();
    files.requireInactive();
    results =
        ResultsJson.findResults(files.directory())
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        "the run in %s has no results. Write them with 'isoproof report', or finish it with 'isoproof heal'."
                            .formatted(files.directory())));
    type = selectType(requestedType);
    RunManifest manifest = files.readManifest();
    configuration = manifest.configuration();
    settings =
        manifest
            .localSettings()
            .withPluginOptions(
                parser.restoreLocalOptions(
                    configuration.database().plugin(), manifest.localSettings()));
    settings.secrets().values().forEach(source -> source.readSecret());
    List<Incident> allIncidents =
        results.incidents().stream()
            .map(CellScoped::value)
            .filter(incident -> incident.anomalies().stream().anyMatch(part -> part.type() == type))
            .toList();
    incidents =
        allIncidents.stream()
            .filter(
                incident -> Objects.equals(incident.cluster(), allIncidents.getFirst().cluster()))
            .toList();
    clusterIndex =
        IntStream.range(0, configuration.database().countClusters())
            .filter(
                index ->
                    !incidents.isEmpty()
                        && configuration
                            .database()
                            .formatClusterName(index)
                            .equals(incidents.getFirst().cluster()))
            .findFirst()
            .orElse(0);
  }

  public ShrinkTarget createTarget() {
    long durationMillis = measureWorkloadMillis();
    List<ScheduledFault> faults =
        listFaults().filter(fault -> fault.startMillis() < durationMillis).toList();
    return new ShrinkTarget(
        type,
        !incidents.isEmpty() && incidents.getFirst().known(),
        new TestVariant(
            faults,
            durationMillis,
            configuration.database().nodeCount(),
            configuration.workload().options().shapes().stream().map(Shape::name).toList()),
        incidents.stream()
            .flatMap(incident -> Stream.ofNullable(incident.fault()))
            .flatMap(fault -> findFaultIndex(faults, fault).stream())
            .distinct()
            .toList(),
        incidents.isEmpty() || incidents.getFirst().fault() == null,
        listProofShapes(),
        results.findDetails().map(FailedRun::measureOverheadMillis).orElse(0L));
  }

  @Override
  public String formatTestFile(TestVariant variant) {
    return TestFileFormatter.formatRerun(
        configuration,
        clusterIndex,
        settings,
        new TestFileFormatter.Extent(
            Duration.ofMillis(variant.durationMillis()),
            variant.nodeCount(),
            variant.shapes(),
            variant.faults()));
  }

  private AnomalyType selectType(@Nullable AnomalyType requestedType) {
    if (results.anomalyTypes().isEmpty()) {
      throw new ConfigurationException(
          "the run in " + files.directory() + " has no anomaly to shrink.");
    }
    if (requestedType == null) {
      // The results of an earlier release have no incidents.
      return results.incidents().isEmpty()
          ? results.anomalyTypes().stream().sorted().findFirst().orElseThrow()
          : results.incidents().getFirst().value().anomalies().getFirst().type();
    }
    if (!results.anomalyTypes().contains(requestedType)) {
      throw new ConfigurationException(
          "the run has no %s. It has %s.".formatted(requestedType, results.anomalyTypes()));
    }
    return requestedType;
  }

  /** A run that was ended early needed only that long. */
  private long measureWorkloadMillis() {
    long plannedMillis = configuration.duration().toMillis();
    long actualMillis =
        results
            .findDetails()
            .map(RunDetails::duration)
            .map(duration -> duration.actualMillis())
            .orElse(plannedMillis);
    return Math.min(plannedMillis, (actualMillis / 1000 + 1) * 1000);
  }

  /** A worker's fault abandons transactions. Those of the other roles do not reach the database. */
  private Stream<ScheduledFault> listFaults() {
    if (!configuration.database().namesClusters()) {
      return configuration.generateSchedule().stream()
          .filter(
              fault ->
                  List.of(TargetRole.DATABASE, TargetRole.WORKER)
                      .contains(fault.specification().role()));
    }
    return TestFileFormatter.listClusterFaults(configuration, clusterIndex).stream()
        .map(
            fault -> {
              FaultSpecification qualified = fault.specification();
              return TestVariant.withSpecification(
                  fault,
                  qualified
                      .withTargets(qualified.selector(), qualified.listUnqualifiedTargets())
                      .withCluster(0));
            });
  }

  /**
   * A fault's ID counts within its cell and over all clusters, so its kind and time identify it.
   */
  private static Optional<Integer> findFaultIndex(
      List<ScheduledFault> faults, Incident.Fault fault) {
    return IntStream.range(0, fault.id() == null ? 0 : faults.size())
        .boxed()
        .filter(
            index -> fault.description().startsWith(faults.get(index).specification().kind() + " "))
        .min(
            Comparator.comparingLong(
                index -> Math.abs(faults.get(index).startMillis() - fault.startMillis())));
  }

  private List<String> listProofShapes() {
    Map<String, Integer> countsByShape = new LinkedHashMap<>();
    Stream.concat(
            incidents.stream().flatMap(incident -> incident.proofs().stream()),
            results.proofFiles().keySet().stream())
        .filter(
            path ->
                Path.of(path)
                    .getFileName()
                    .toString()
                    .matches(Pattern.quote(type.toString()) + "-\\d+\\.json"))
        .distinct()
        .limit(MAX_READ_PROOF_COUNT)
        .flatMap(path -> readShapes(path).stream())
        .forEach(shape -> countsByShape.merge(shape, 1, Integer::sum));
    return countsByShape.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> readShapes(String proofPath) {
    try {
      return ProofJson.readProof(files.directory().resolve(proofPath)).shapes();
    } catch (IOException | InvalidProofException _) {
      return List.of(); // The shapes only order the search.
    }
  }

  private static long measureOverheadMillis(RunDetails details) {
    RunIdentity run = details.run();
    long startupMillis =
        run.startTimeMillis() == null || run.workloadStartTimeMillis() == null
            ? 0
            : run.workloadStartTimeMillis() - run.startTimeMillis();
    return startupMillis + details.timeToVerdict().getOrDefault("total-millis", 0L);
  }
}
