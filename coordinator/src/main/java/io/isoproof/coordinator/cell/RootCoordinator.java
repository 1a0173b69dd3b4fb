package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of a run with cells. It launches them, passes on a stop, and collects their
 * results. All its steps are idempotent, so a successor repeats them without fencing. Owned by the
 * event loop.
 */
public final class RootCoordinator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int PROBED_AGENT_COUNT = 3;

  private final EventLoop loop;
  private final Fleet fleet;
  private final CoordinatorHost host;
  private final RunManifest manifest;
  private final List<CellFollower> cells = new ArrayList<>();
  private int pollCount;
  private int lastAnsweredPoll;
  private long lastAnswerRunningMillis;

  /** The manifest of {@code host} has the cells. */
  public RootCoordinator(EventLoop loop, Fleet fleet, CoordinatorHost host) throws IOException {
    this.loop = loop;
    this.fleet = fleet;
    this.host = host;
    manifest = host.getManifest();
    for (Cell cell : manifest.listCells()) {
      cells.add(new CellFollower(loop, fleet, host, cell));
    }
    lastAnswerRunningMillis = loop.getRunningMillis();
  }

  public static Map<String, String> readSecrets(RunManifest manifest) {
    Map<String, String> secrets = new HashMap<>();
    manifest
        .localSettings()
        .secrets()
        .forEach((name, source) -> secrets.put(name, source.readSecret()));
    return secrets;
  }

  /** Returns when every cell has a result or has no machine left that can finish it. */
  public RunOutcome finishRun() {
    manifest.listCells().forEach(this::printCell);
    do {
      probeFleet();
      cells.forEach(CellFollower::pollProgress);
      forwardStop();
    } while (!loop.runUntil(
        () -> isCutOff() || cells.stream().allMatch(cell -> cell.isFinished() || cell.isMissing()),
        POLL_INTERVAL));
    loop.runUntil(
        () -> {
          cells.forEach(CellFollower::collectRemains);
          return cells.stream().allMatch(CellFollower::isFinished);
        },
        EventLoop.NO_TIMEOUT);
    RunOutcome outcome = CellSummary.mergeOutcomes(new RunFiles(host.getRunDirectory()));
    releaseCells();
    return outcome;
  }

  private void printCell(Cell cell) {
    host.printMessage(
        "%s has %s, on %d agents, with its coordinators on %s"
            .formatted(
                cell.name(),
                ClusterNames.describeClusters(
                    IntStream.range(0, cell.clusterCount())
                        .mapToObj(index -> cell.firstClusterIndex() + index)
                        .toList()),
                cell.agents().size(),
                cell.coordinators().stream()
                    .map(Placement.Location::agent)
                    .collect(Collectors.joining(" and "))));
  }

  /** A cell's silence counts only while other agents answer, because the root may be cut off. */
  private void probeFleet() {
    pollCount++;
    var agents = fleet.listConnectedAgents();
    for (int index = 0; index < Math.min(PROBED_AGENT_COUNT, agents.size()); index++) {
      loop.handleCompletion(
          agents
              .get((pollCount * PROBED_AGENT_COUNT + index) % agents.size())
              .sendRequest(new AgentRequest.Ping()),
          _ -> {
            lastAnswerRunningMillis = loop.getRunningMillis();
            if (pollCount > lastAnsweredPoll) {
              lastAnsweredPoll = pollCount;
              cells.forEach(cell -> cell.addObservedTime(POLL_INTERVAL.toMillis()));
            }
          },
          _ -> {});
    }
  }

  private boolean isCutOff() {
    return loop.getRunningMillis() - lastAnswerRunningMillis
        > manifest.configuration().timeouts().recorderMajority().toMillis();
  }

  private void forwardStop() {
    boolean failsFast =
        manifest.configuration().failFast()
            && cells.stream().anyMatch(cell -> !cell.getStatus().anomalyTypes().isEmpty());
    if (host.isStopRequested() || failsFast) {
      cells.forEach(cell -> cell.requestStop(!host.isFinishRequested()));
    }
  }

  /**
   * The agents of a cell without a final result stay in it, so that {@code isoproof heal} can
   * resume it.
   */
  private void releaseCells() {
    new CellRelease(loop, fleet, new RunFiles(host.getRunDirectory()))
        .releaseCells(
            cells.stream().filter(CellFollower::hasFinalResult).map(CellFollower::getCell).toList(),
            manifest.configuration().database().leaveRunning())
        .forEach(host::printMessage);
  }

  public RunStatus createStatus(@Nullable RunOutcome outcome) {
    Map<String, RunStatus> statusByCell = new LinkedHashMap<>();
    cells.forEach(cell -> statusByCell.put(cell.getCell().name(), cell.getStatus()));
    return CellSummary.mergeStatuses(
        manifest,
        statusByCell,
        cells.stream()
            .filter(CellFollower::isMissing)
            .map(cell -> cell.getCell().name())
            .collect(Collectors.toSet()),
        outcome);
  }
}
