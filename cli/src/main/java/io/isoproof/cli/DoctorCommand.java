package io.isoproof.cli;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.doctor.Doctor;
import io.isoproof.agent.doctor.Finding;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.state.RunFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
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
      return new Doctor(configuration, directory, 0, 0);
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
            scratchBytes);
      }
      List<Role> roles = configuration.roles();
      return new Doctor(
          configuration,
          directory,
          roles.contains(Role.RECORDER) ? historyBytes : 0,
          roles.contains(Role.CHECKER) ? scratchBytes : 0);
    } catch (ConfigurationException e) {
      throw new BadInputException(e);
    }
  }
}
