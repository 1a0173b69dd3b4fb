package io.isoproof.cli;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.doctor.Doctor;
import io.isoproof.agent.doctor.Finding;
import io.isoproof.agent.doctor.PlannedFaults;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Cluster;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.Node;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Checks whether this machine is ready for a run. */
@Command(
    name = "doctor",
    description = {
      "Checks this machine's versions, configuration, privileges, disk space and leftover faults.",
      "Given an agent's options it checks for fleet runs, and otherwise for local runs. Exits with 1 if a run would fail."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof doctor",
      "  isoproof doctor examples/nightly.yaml",
      "  isoproof doctor --configuration /etc/isoproof/agent.yaml examples/fleet.yaml"
    })
final class DoctorCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "TEST.yaml",
      description = "The planned run, to validate and to size.")
  private @Nullable Path testFile;

  @Mixin private AgentOptions options = new AgentOptions();

  @Override
  public Integer call() {
    AgentConfiguration configuration = options.loadConfiguration();
    Path directory =
        options.isEmpty() ? RunFiles.DEFAULT_PARENT : Path.of(configuration.directory());
    List<Finding> findings = createDoctor(configuration, directory).examineMachine();
    for (Finding finding : findings) {
      String severity = finding.severity().name().toLowerCase(Locale.ROOT);
      finding
          .detail()
          .lines()
          .forEach(line -> System.out.printf("%-8s %-15s %s%n", severity, finding.subject(), line));
    }
    return findings.stream().anyMatch(finding -> finding.severity() == Finding.Severity.ERROR)
        ? 1
        : 0;
  }

  private Doctor createDoctor(AgentConfiguration configuration, Path directory) {
    if (testFile == null) {
      return new Doctor(configuration, directory, 0, 0, null);
    }
    try {
      TestFile test = new TestFileParser().parseTestFile(testFile);
      long historyBytes = PlacementPlanner.estimateHistoryBytes(test.configuration());
      long scratchBytes = PlacementPlanner.estimateScratchBytes(test.configuration());
      if (test.localSettings().fleet() == null) {
        return new Doctor(
            configuration,
            directory,
            historyBytes * test.configuration().recording().recorderCount(),
            scratchBytes,
            planFaults(test, configuration));
      }
      List<Role> roles = configuration.roles();
      return new Doctor(
          configuration,
          directory,
          roles.contains(Role.RECORDER) ? historyBytes : 0,
          roles.contains(Role.CHECKER) ? scratchBytes : 0,
          planFaults(test, configuration));
    } catch (ConfigurationException e) {
      throw new BadInputException(e);
    }
  }

  /** On a fleet, the jars and the local options are the agent's. */
  private static PlannedFaults planFaults(TestFile test, AgentConfiguration agent) {
    TestConfiguration run = test.configuration();
    TestConfiguration.DatabaseSection database = run.database();
    boolean isLocal = test.localSettings().fleet() == null;
    Predicate<Role> hasRole = role -> isLocal || agent.roles().contains(role);
    Map<String, FaultEffect> effectsByKind = new TreeMap<>();
    run.faults()
        .streamFaults()
        .filter(_ -> !run.faults().defaultKinds())
        .filter(
            fault ->
                (fault.role() == TargetRole.DATABASE && hasRole.test(Role.NODE))
                    || (fault.cutsWorkers() && hasRole.test(Role.WORKER)))
        .forEach(fault -> effectsByKind.put(fault.kind(), fault.effect()));

    List<Node> nodes =
        IntStream.range(0, database.nodeCount())
            .mapToObj(index -> new Node(index, "n" + (index + 1), "localhost", index + 1))
            .toList();
    List<Cluster> clusters = new ArrayList<>();
    for (int index = 0; index < database.countClusters(); index++) {
      Map<String, String> clusterOptions = new HashMap<>(database.resolveOptions(index));
      clusterOptions.putAll(
          isLocal
              ? test.localSettings().pluginOptions()
              : agent.databaseOptions().getOrDefault(database.plugin(), Map.of()));
      clusters.add(new Cluster("doctor", nodes, clusterOptions));
    }
    return new PlannedFaults(
        database.plugin(),
        (isLocal ? test.localSettings().pluginJars() : agent.pluginJars())
            .stream().map(Path::of).toList(),
        clusters,
        effectsByKind,
        RunDescription.listUpgradeVersions(run.generateSchedule()));
  }
}
