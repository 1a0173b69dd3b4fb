package io.isoproof.coordinator.phase;

import io.isoproof.agent.Machine;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentDescription.Availability;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.cell.CellFormation;
import io.isoproof.coordinator.cell.CellPlanner;
import io.isoproof.coordinator.fault.FaultSupport;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Waits for the agents of a new run, and places the run on them. Owned by the event loop. */
record RunPlanner(
    EventLoop loop,
    Fleet fleet,
    CoordinatorHost host,
    RunManifest manifest,
    Consumer<String> messageSink) {

  /** With this many of its agents, a run with cells need not wait for the rest. */
  private static final double MIN_JOINED_FRACTION = 0.9;

  RunDescription planRun(int portsPerNode) {

    List<AgentDescription> agents = awaitAgents();
    rejectOtherRun();
    agents.stream()
        .filter(agent -> !agent.version().equals(Machine.VERSION))
        .findAny()
        .ifPresent(
            agent ->
                messageSink.accept(
                    "warning: agent %s has version %s, and this coordinator has %s"
                        .formatted(agent.name(), agent.version(), Machine.VERSION)));
    if (manifest.plannedPlacement() != null) {
      return new RunDescription(
          manifest.runId(), manifest.configuration(), manifest.plannedPlacement());
    }
    CellPlanner cellPlanner = new CellPlanner(manifest, agents, portsPerNode);
    int cellCount = cellPlanner.countCells();
    agents.forEach(agent -> requireLocalOptions(agent, cellCount > 1));
    warnOfReplacedLauncherOptions(agents);
    if (cellCount > 1) {
      return new CellFormation(loop, fleet, messageSink).formCells(cellPlanner, cellCount);
    }
    Placement placement =
        new PlacementPlanner(
                manifest.configuration(),
                agents,
                Math.max(0, countExpectedAgents() - agents.size()))
            .planPlacement(manifest.usesFleet(), portsPerNode);
    return new RunDescription(
        manifest.runId(),
        new FaultSupport(agents, placement, messageSink).restrictFaults(manifest.configuration()),
        placement);
  }

  /** Refuses a run in which the agent has no acceptable value for a local option that it uses. */
  private void requireLocalOptions(AgentDescription agent, boolean hasCells) {
    String plugin = manifest.configuration().database().plugin();
    boolean runsNodes = agent.roles().contains(Role.NODE);
    // Any agent may get a cell's coordinator, and a node's agent may be asked for its readiness.
    boolean runsClients = hasCells || agent.roles().contains(Role.WORKER);
    for (OptionRequirement requirement : manifest.localSettings().listOptionRequirements()) {
      boolean usesOption =
          switch (requirement.kind()) {
            case LAUNCHER -> runsNodes;
            case CLIENT -> runsClients;
            case UNIFORM -> runsNodes || runsClients;
          };
      Optional<String> violation =
          requirement.findViolation(
              getOptionDigests(agent),
              "database-options.%s of agent %s".formatted(plugin, agent.name()));
      if (usesOption && violation.isPresent()) {
        throw new ConfigurationException(violation.get());
      }
    }
  }

  private void warnOfReplacedLauncherOptions(List<AgentDescription> agents) {
    for (OptionRequirement requirement : manifest.localSettings().listOptionRequirements()) {
      if (requirement.kind() != OptionRequirement.Kind.LAUNCHER) {
        continue;
      }
      agents.stream()
          .filter(agent -> agent.roles().contains(Role.NODE))
          .filter(
              agent ->
                  !Objects.equals(
                      requirement.digest(), getOptionDigests(agent).get(requirement.name())))
          .findFirst()
          .ifPresent(
              agent ->
                  messageSink.accept(
                      "warning: database.options.%s has another value in the database-options of agent %s. Each agent uses its own value"
                          .formatted(requirement.name(), agent.name())));
    }
  }

  private Map<String, String> getOptionDigests(AgentDescription agent) {
    return agent
        .optionDigests()
        .getOrDefault(manifest.configuration().database().plugin(), Map.of());
  }

  private int countExpectedAgents() {
    LocalSettings.FleetSection section = manifest.localSettings().fleet();
    return section == null ? 1 : section.agentCount();
  }

  private List<AgentDescription> awaitAgents() {
    LocalSettings.FleetSection section = manifest.localSettings().fleet();
    int expectedCount = countExpectedAgents();
    Duration timeout =
        section == null ? manifest.configuration().timeouts().startup() : section.joinTimeout();
    if (section != null) {
      messageSink.accept(
          "waiting for %d agents on %s".formatted(expectedCount, manifest.listenAddress()));
    }
    long deadlineMillis = loop.getClockMillis() + timeout.toMillis();
    boolean hasCells = CellPlanner.estimateCellCount(manifest, expectedCount) > 1;
    double requiredCount = (hasCells ? MIN_JOINED_FRACTION : 1) * expectedCount;
    loop.runUntil(
        () ->
            fleet.listConnectedAgents().size() >= requiredCount
                || (section != null && host.isStopRequested()),
        timeout);
    if (hasCells && !host.isStopRequested()) {
      awaitLastAgents(expectedCount, deadlineMillis);
    }
    List<AgentDescription> agents =
        fleet.listConnectedAgents().stream().map(AgentSession::getDescription).toList();
    if (agents.isEmpty()) {
      throw new ConfigurationException(
          "no agent connected. Check the agents' logs, their coordinator addresses and their credentials.");
    }
    if (section != null) {
      messageSink.accept("%d of %d agents joined".formatted(agents.size(), expectedCount));
    }
    return agents;
  }

  /** A large fleet always lacks a machine, so this ends when none has joined for a while. */
  private void awaitLastAgents(int expectedCount, long deadlineMillis) {
    long timeoutMillis = manifest.configuration().timeouts().agent().toMillis();
    for (boolean progresses = true;
        progresses && fleet.listConnectedAgents().size() < expectedCount; ) {
      int count = fleet.listConnectedAgents().size();
      progresses =
          loop.runUntil(
              () -> fleet.listConnectedAgents().size() > count,
              Duration.ofMillis(Math.min(timeoutMillis, deadlineMillis - loop.getClockMillis())));
    }
  }

  /**
   * Refuses a fleet that another run uses. An agent that has lost the coordinator of its run is
   * asked again until that coordinator has returned or has run out of time.
   */
  private void rejectOtherRun() {
    List<AgentSession> agents = fleet.listConnectedAgents();
    Set<String> endedRunIds = announceMissedEnds(agents);
    Map<AgentSession, AgentDescription> descriptionsByAgent = new LinkedHashMap<>();
    for (AgentSession agent : agents) {
      AgentDescription description = agent.getDescription();
      if (endedRunIds.stream().anyMatch(agent::servesRun)) {
        description = requestDescription(agent).orElse(description);
      }
      rejectAgentInUse(description);
      descriptionsByAgent.put(agent, description);
    }
    boolean announced = false;
    for (AgentSession agent : agents) {
      Optional<AgentDescription> description = Optional.ofNullable(descriptionsByAgent.get(agent));
      while (awaitsCoordinator(description)) {
        if (!announced) {
          announced = true;
          messageSink.accept(
              "agent %s still serves run %s; waiting to see whether its coordinator returns"
                  .formatted(agent.getName(), getRunId(description.orElseThrow())));
        }
        description = requestDescription(agent);
        boolean decided = !awaitsCoordinator(description);
        loop.runUntil(() -> decided, Duration.ofSeconds(1));
      }
      description.ifPresent(RunPlanner::rejectAgentInUse);
    }
  }

  /**
   * Ends each earlier run on the agents that missed its end, which a replaced coordinator on their
   * machine may still keep in use. Returns the IDs of those runs.
   */
  private Set<String> announceMissedEnds(List<AgentSession> agents) {
    Set<String> endedRunIds = new HashSet<>();
    for (String runId :
        agents.stream()
            .flatMap(agent -> Stream.ofNullable(agent.getDescription().activeRun()))
            .map(RunAssignment::runId)
            .distinct()
            .toList()) {
      RunEndQuery query = new RunEndQuery(loop, runId);
      query.askAgents(agents);
      loop.runUntil(
          () -> !query.hasPendingRequests() || query.findFinishedEnd().isPresent(),
          manifest.configuration().timeouts().agent());
      query
          .findEnd()
          .ifPresent(
              end -> {
                RunEndAdoption.announceEnd(loop, agents, end);
                endedRunIds.add(runId);
              });
    }
    return endedRunIds;
  }

  private Optional<AgentDescription> requestDescription(AgentSession agent) {
    try {
      return Optional.of(
          loop.awaitResult(
              agent.sendRequest(new AgentRequest.Describe()), AgentSession.REQUEST_TIMEOUT));
    } catch (ExecutionException e) {
      messageSink.accept(
          "agent " + agent.getName() + " did not answer: " + EventLoop.describeError(e));
      return Optional.empty();
    }
  }

  private static boolean awaitsCoordinator(Optional<AgentDescription> description) {
    return description
        .filter(agent -> agent.availability() == Availability.AWAITING_COORDINATOR)
        .isPresent();
  }

  private static void rejectAgentInUse(AgentDescription agent) {
    if (agent.availability() == Availability.IN_USE) {
      throw new ConfigurationException(
          "the fleet is in use: agent %s serves run %s. End that run with 'isoproof stop'."
              .formatted(agent.name(), getRunId(agent)));
    }
  }

  private static String getRunId(AgentDescription agent) {
    return Objects.requireNonNull(agent.activeRun()).runId();
  }
}
