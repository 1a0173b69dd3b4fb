package io.isoproof.coordinator.cell;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a root in virtual time, with two cells whose coordinators are models. */
class RootCoordinatorTest {
  private static final long CELL_DURATION_MILLIS = 100_000;

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final EventLoop loop = new EventLoop(scheduler);
  private final Fleet fleet = new Fleet(loop, _ -> {});
  private final Map<String, FakeAgent> agents = new LinkedHashMap<>();
  private final List<AgentDescription> descriptions = new ArrayList<>();
  private RunManifest manifest;

  private static final class VirtualScheduler implements Scheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long clockMillis;
    private long pauseStartMillis = Long.MAX_VALUE;
    private long pauseEndMillis;

    @Override
    public long getClockMillis() {
      return clockMillis;
    }

    @Override
    public long getWallTimeMillis() {
      return clockMillis;
    }

    @Override
    public void runTasks(long durationMillis) {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      clockMillis += durationMillis;
      if (clockMillis >= pauseStartMillis) {
        clockMillis = Math.max(clockMillis, pauseEndMillis);
      }
      assertThat(clockMillis).as("the time at which the root still runs").isLessThan(1_000_000);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }

  /** An agent whose coordinator ends with {@code kind}. Only an active one has results. */
  private final class FakeAgent implements AgentConnection {
    long outageStartMillis = Long.MAX_VALUE;
    long outageEndMillis = Long.MAX_VALUE;
    Kind kind = Kind.VALID;
    Kind kindAfterResumption = Kind.VALID;
    boolean writesResults = true;
    boolean connected = true;
    int startCount;
    private RunManifest cellManifest;
    private long endMillis;

    @Override
    public boolean isOpen() {
      return connected;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
      if (loop.getClockMillis() >= outageStartMillis && loop.getClockMillis() < outageEndMillis) {
        return CompletableFuture.failedFuture(new IOException("no route"));
      }
      if (request instanceof AgentRequest.EndCellRun) {
        return CompletableFuture.completedFuture((R) List.of());
      }
      if (request instanceof AgentRequest.StartCoordinator start) {
        startCount++;
        endMillis = loop.getClockMillis() + CELL_DURATION_MILLIS;
        cellManifest = Json.MAPPER.convertValue(start.manifest(), RunManifest.class);
      }
      return CompletableFuture.completedFuture(
          request instanceof AgentRequest.GetCoordinatorState ? (R) createState() : null);
    }

    private boolean hasResults() {
      return writesResults && (!cellManifest.standby() || startCount > 1);
    }

    private CoordinatorState createState() {
      if (startCount == 0) {
        return new CoordinatorState(true, false, "/cell", null, null, false, "", 0);
      }
      boolean running = loop.getClockMillis() < endMillis;
      RunManifest placed =
          cellManifest.withRun(
              new RunDescription(
                  cellManifest.runId(),
                  cellManifest.configuration(),
                  new Placement(List.of(), List.of())));
      RunOutcome outcome =
          new RunOutcome(startCount > 1 ? kindAfterResumption : kind, "", List.of("r1"));
      return new CoordinatorState(
          true,
          running,
          "/cell",
          Json.MAPPER.valueToTree(placed).toString(),
          Json.MAPPER
              .valueToTree(RunStatus.createIdle(placed, running ? null : outcome))
              .toString(),
          !running && hasResults(),
          "",
          0);
    }

    @Override
    public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
      try {
        if (remotePath.endsWith("results.json") && hasResults()) {
          Files.writeString(localPath, "{}");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void connectAgents() {
    for (String name : List.of("a", "b", "c", "d", "e", "f")) {
      AgentDescription description =
          new AgentDescription(
              name,
              "1",
              name,
              7_100,
              false,
              List.of(Role.values()),
              1,
              1L << 32,
              1L << 34,
              null,
              Map.of(),
              "/data",
              null,
              0,
              AgentDescription.Availability.AVAILABLE);
      descriptions.add(description);
      agents.put(name, new FakeAgent());
      fleet.receiveRequest(agents.get(name), new CoordinatorRequest.Register(description));
    }
    scheduler.runTasks(0);
    manifest =
        new RunManifest(
            "run",
            FakePlugin.createConfiguration("database.clusters=2", "recording.recorders=1"),
            new LocalSettings(
                List.of(),
                Map.of(),
                null,
                List.of(),
                Map.of(),
                false,
                new LocalSettings.FleetSection(List.of("root:1"), null, 6, Duration.ofMinutes(1)),
                0),
            "root:1",
            null,
            false);
  }

  private void formCells() throws IOException {
    manifest =
        manifest.withRun(
            new CellFormation(loop, fleet, _ -> {})
                .formCells(new CellPlanner(manifest, descriptions, 1), 2));
    new RunFiles(directory).writeManifest(manifest);
  }

  private FakeAgent getCoordinator(int cellIndex, int index) {
    return agents.get(manifest.listCells().get(cellIndex).coordinators().get(index).agent());
  }

  /** Returns the outcome in each cell's subdirectory. */
  private List<Kind> finishRun() throws IOException {
    CoordinatorHost host =
        (CoordinatorHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorHost.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getManifest" -> manifest;
                      case "getRunDirectory" -> directory;
                      case "isStopRequested", "isFinishRequested" -> false;
                      case "printMessage" -> null;
                      case "sendStatusRequest" ->
                          CompletableFuture.failedFuture(new IOException("no route"));
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    new RootCoordinator(loop, fleet, host).finishRun();
    List<Kind> kinds = new ArrayList<>();
    for (Cell cell : manifest.listCells()) {
      kinds.add(new RunFiles(directory).resolveCell(cell).readOutcome().orElseThrow().kind());
    }
    return kinds;
  }

  @Test
  void agentThatDoesNotConfirmItsCellIsPlannedWithout() throws IOException {
    agents.get("a").outageStartMillis = 0;

    formCells();

    assertThat(manifest.listCells())
        .flatMap(Cell::agents)
        .containsExactlyInAnyOrder("b", "c", "d", "e", "f");
    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
  }

  @Test
  void cellWithoutCoordinatorsIsUnknownAndDelaysNothing() throws IOException {
    formCells();
    getCoordinator(1, 0).outageStartMillis = 30_000;
    getCoordinator(1, 1).outageStartMillis = 30_000;

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.UNKNOWN);
    assertThat(loop.getClockMillis()).isLessThan(CELL_DURATION_MILLIS + 3_000);
  }

  @Test
  void rootThatIsCutOffForAMinuteStillCollectsEveryCell() throws IOException {
    formCells();
    for (FakeAgent agent : agents.values()) {
      agent.outageStartMillis = 70_000;
      agent.outageEndMillis = 130_000;
    }

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
    assertThat(getCoordinator(0, 0).startCount).isEqualTo(1);
  }

  @Test
  void pauseOfTheRootDoesNotCountAsBeingCutOff() throws IOException {
    formCells();
    scheduler.pauseStartMillis = 70_000;
    scheduler.pauseEndMillis =
        70_000 + 2 * manifest.configuration().timeouts().recorderMajority().toMillis();

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
  }

  @Test
  void rootThatStaysCutOffGivesUp() throws IOException {
    formCells();
    agents.values().forEach(agent -> agent.outageStartMillis = 70_000);

    assertThat(finishRun()).containsExactly(Kind.UNKNOWN, Kind.UNKNOWN);
  }

  @Test
  void standbyChecksAgainIfTheResultsAreLostWithTheCoordinator() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = CELL_DURATION_MILLIS;
    getCoordinator(0, 1).kindAfterResumption = Kind.UNHEALTHY;

    assertThat(finishRun()).containsExactly(Kind.UNHEALTHY, Kind.VALID);
  }

  @Test
  void validOutcomeWithoutResultsIsUnknown() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = CELL_DURATION_MILLIS;
    getCoordinator(0, 1).writesResults = false;

    assertThat(finishRun()).containsExactly(Kind.UNKNOWN, Kind.VALID);
  }

  @Test
  void cleanUpNeedsTheAnswerOfAnAgentWithoutAKnownFault() throws IOException {
    formCells();
    CellRelease release = new CellRelease(loop, fleet, new RunFiles(directory));
    assertThat(release.releaseAgents()).isEmpty();

    agents.get("e").connected = false;

    assertThat(release.releaseAgents())
        .singleElement()
        .asString()
        .contains("agent e did not answer");
  }

  @Test
  void invalidOutcomeOutlivesItsResults() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = CELL_DURATION_MILLIS;
    getCoordinator(0, 1).kind = Kind.INVALID;
    getCoordinator(0, 1).kindAfterResumption = Kind.UNKNOWN;

    assertThat(finishRun()).containsExactly(Kind.INVALID, Kind.VALID);
  }
}
