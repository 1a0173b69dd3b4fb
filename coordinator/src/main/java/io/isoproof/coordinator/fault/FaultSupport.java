package io.isoproof.coordinator.fault;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Decides before a run starts whether its machines can apply its faults. */
public record FaultSupport(
    List<AgentDescription> agents, Placement placement, Consumer<String> messageSink) {
  /**
   * Returns {@code configuration} without the default faults that a machine cannot apply.
   *
   * @throws ConfigurationException if the test file names such a fault
   */
  public TestConfiguration restrictFaults(TestConfiguration configuration) {
    ScheduleOptions options = configuration.faults();

    for (FaultSpecification fault : options.streamFaults().distinct().toList()) {
      Optional<String> problem = findProblem(fault);
      if (problem.isPresent()) {
        if (!options.defaultKinds()) {
          throw new ConfigurationException(
              "faults: " + problem.get() + ". Remove them, or see 'isoproof doctor' there.");
        }
        messageSink.accept("warning: " + problem.get() + ". The default plan leaves them out");
        options = options.filterFaults(other -> !other.kind().equals(fault.kind()));
      }
    }
    TestConfiguration restricted = configuration.withFaults(options);
    checkDuration(restricted);
    return restricted;
  }

  private Optional<String> findProblem(FaultSpecification fault) {
    Set<String> nodeAgents =
        placement.nodes().stream().map(Placement.Location::agent).collect(Collectors.toSet());
    for (AgentDescription agent : agents) {
      boolean isInvolved =
          (fault.role() == TargetRole.DATABASE && nodeAgents.contains(agent.name()))
              || (fault.cutsWorkers() && agent.roles().contains(Role.WORKER));
      Optional<String> reason = Optional.ofNullable(agent.missingRequirements().get(fault.kind()));
      if (isInvolved && reason.isPresent()) {
        return Optional.of(
            "agent %s cannot apply %s faults: %s"
                .formatted(agent.name(), fault.kind(), reason.get()));
      }
    }
    return Optional.empty();
  }

  private void checkDuration(TestConfiguration configuration) {
    Set<String> plannedKinds =
        configuration.generateSchedule().stream()
            .map(fault -> fault.specification().kind())
            .collect(Collectors.toSet());
    List<String> unplannedKinds =
        configuration.faults().randomFaults().stream()
            .map(FaultSpecification::kind)
            .filter(kind -> !plannedKinds.contains(kind))
            .distinct()
            .toList();
    if (unplannedKinds.isEmpty()) {
      return;
    }
    String problem =
        "the duration of %s leaves no time for the random faults %s"
            .formatted(Quantities.formatDuration(configuration.duration()), unplannedKinds);
    if (plannedKinds.isEmpty() && !configuration.faults().defaultKinds()) {
      throw new ConfigurationException(
          "faults: " + problem + ". Raise it, or lower faults.interval and faults.duration.");
    }
    messageSink.accept("warning: " + problem);
  }
}
