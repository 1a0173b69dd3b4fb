package io.isoproof.coordinator.cell;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Cluster;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.phase.AgentRelease;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.Keywords;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a root in virtual time, with two cells whose coordinators are models. */
class RootCoordinatorTest {
  private static final long CELL_DURATION_MILLIS = 100_000;

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final EventLoop loop = new EventLoop(scheduler);
  private final Fleet fleet = new Fleet(loop, _ -> {});
  private final Map<String, FakeAgent> agents = new LinkedHashMap<>();
  private final List<AgentDescription> descriptions = new ArrayList<>();
  private final Map<String, FakeCell> cellsByRunId = new HashMap<>();
  private final List<String> messages = new ArrayList<>();
  private RunManifest manifest;
  private long stopMillis = Long.MAX_VALUE;
  private boolean isHeal;
  private RunOutcome runOutcome;

  /** What the recorders of a cell keep. */
  private final class FakeCell {
    final long startMillis = loop.getClockMillis();
    long endMillis = startMillis + CELL_DURATION_MILLIS;
    int epoch;
  }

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

  /**
   * An agent whose coordinator ends with {@code kind}. Only an active one has results, and a
   * standby never takes over.
   */
  private final class FakeAgent implements AgentConnection {
    long outageStartMillis = Long.MAX_VALUE;
    long outageEndMillis = Long.MAX_VALUE;
    Kind kind = Kind.VALID;
    Kind kindAfterResumption = Kind.VALID;
    List<String> completeRecorders = List.of("r1");
    boolean writesResults = true;
    boolean writesProofs = true;
    boolean writesAnnouncedProof;
    boolean writesOutcome = true;
    boolean hasPlugin = true;
    boolean connected = true;

    /** How long each coordinator runs until it is killed. */
    long lifetimeMillis = Integer.MAX_VALUE;

    String activeRunId;
    boolean hasStoppedNodes;
    final List<String> endedRunIds = new ArrayList<>();
    int startCount;
    List<String> addedAddresses = List.of();
    RunManifest cellManifest;
    private FakeCell cell;
    private long startMillis;
    private int epoch;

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
      Object reply = null;
      switch (request) {
        case AgentRequest.EndCellRun _, AgentRequest.CleanUpRun _ -> {
          hasStoppedNodes |=
              !(request instanceof AgentRequest.CleanUpRun cleanUp && cleanUp.leaveNodesRunning());
          endedRunIds.add(activeRunId);
          activeRunId = null;
          reply = List.of();
        }
        case AgentRequest.OpenRun _ ->
            throw new AssertionError("OpenRun stops the nodes of other runs");
        case AgentRequest.Describe _ -> reply = createDescription("any", activeRunId);
        case AgentRequest.GetCoordinatorState _ -> reply = createState();
        case AgentRequest.StartCoordinator start -> startCoordinator(start);
        case AgentRequest.AddCoordinators added -> addedAddresses = added.addresses();
        case AgentRequest.RelayStop stop ->
            Optional.ofNullable(cellsByRunId.get(stop.runId()))
                .ifPresent(
                    found -> found.endMillis = Math.min(found.endMillis, loop.getClockMillis()));
        default -> {}
      }
      return CompletableFuture.completedFuture((R) reply);
    }

    private void startCoordinator(AgentRequest.StartCoordinator request) {
      startCount++;
      startMillis = loop.getClockMillis();
      cellManifest = Json.MAPPER.convertValue(request.manifest(), RunManifest.class);
      cell = cellsByRunId.computeIfAbsent(request.runId(), _ -> new FakeCell());
      epoch = cellManifest.standby() || !hasPlugin ? cell.epoch : ++cell.epoch;
    }

    private long getEndMillis() {
      return Math.max(cell.endMillis, startMillis + 2_000);
    }

    private Kind getKind() {
      return cellManifest.placement() == null ? kind : kindAfterResumption;
    }

    private boolean hasFinished() {
      return getEndMillis() <= Math.min(loop.getClockMillis(), startMillis + lifetimeMillis);
    }

    private boolean hasResults() {
      return hasPlugin && writesResults && !cellManifest.standby() && hasFinished();
    }

    private CoordinatorState createState() {
      if (startCount == 0) {
        return new CoordinatorState(true, false, "/cell", null, null, false, "", 0);
      }
      if (!hasPlugin) {
        RunOutcome refusal = new RunOutcome(Kind.BAD_INPUT, "unknown plugin");
        return createState(false, cellManifest, RunStatus.createIdle(cellManifest, refusal));
      }
      if (epoch == 0) {
        return createState(true, cellManifest, RunStatus.createIdle(cellManifest, null));
      }
      long exitMillis = Math.min(getEndMillis(), startMillis + lifetimeMillis);
      RunOutcome outcome =
          hasFinished() && writesOutcome
              ? new RunOutcome(getKind(), "Read /cell/proofs.", completeRecorders)
              : null;
      Placement placement =
          manifest.listCells().stream()
              .filter(other -> other.runId().equals(cellManifest.runId()))
              .findFirst()
              .orElseThrow()
              .placement();
      return createState(
          loop.getClockMillis() < exitMillis,
          cellManifest.withRun(
              new RunDescription(cellManifest.runId(), cellManifest.configuration(), placement)),
          new RunStatus(
              cellManifest.runId(),
              outcome == null ? RunPhase.RUNNING : RunPhase.FINISHED,
              epoch,
              Math.min(loop.getClockMillis(), exitMillis) - cell.startMillis,
              CELL_DURATION_MILLIS,
              0,
              null,
              null,
              List.of(),
              List.of(),
              outcome));
    }

    private CoordinatorState createState(boolean running, RunManifest stored, RunStatus status) {
      return new CoordinatorState(
          true,
          running,
          "/cell",
          Json.MAPPER.valueToTree(stored).toString(),
          Json.MAPPER.valueToTree(status).toString(),
          hasResults(),
          "",
          0);
    }

    @Override
    public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
      boolean isInvalid = getKind() == Kind.INVALID;
      try {
        if (remotePath.endsWith("/results.json") && hasResults()) {
          Files.writeString(
              localPath,
              """
              {"valid?": %s, "outcome": "%s", "reason": "", "statistics": {},
               "run": {"id": "%s"}, "proof-files": {%s}, "rate": {},
               "duration": {}, "coverage": {"effective-fault-count-by-kind": {}}}"""
                  .formatted(
                      getKind() == Kind.UNKNOWN ? "\"unknown\"" : !isInvalid,
                      Keywords.formatKeyword(getKind()),
                      runId,
                      isInvalid ? "\"proofs/G1a-1.json\": \"\"" : ""));
        }
        if (remotePath.endsWith("/proofs") && isInvalid && writesAnnouncedProof) {
          Files.writeString(Files.createDirectory(localPath).resolve("G1a-announced.json"), "{}");
        }
        if (remotePath.endsWith("/proofs") && hasResults() && isInvalid && writesProofs) {
          Files.writeString(Files.createDirectory(localPath).resolve("G1a-1.json"), "{}");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public void close() {}
  }

  private static AgentDescription createDescription(String name, String activeRunId) {
    return new AgentDescription(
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
        activeRunId == null
            ? null
            : new RunAssignment(
                "fake", new Cluster(activeRunId, List.of(), Map.of()), List.of(), false),
        0,
        AgentDescription.Availability.AVAILABLE);
  }

  @BeforeEach
  void connectAgents() {
    for (String name : List.of("a", "b", "c", "d", "e", "f")) {
      AgentDescription description = createDescription(name, null);
      descriptions.add(description);
      agents.put(name, new FakeAgent());
      fleet.receiveRequest(agents.get(name), new CoordinatorRequest.Register(description));
    }
    scheduler.runTasks(0);
    manifest = createManifest(false);
  }

  private static RunManifest createManifest(boolean leaveRunning) {
    return new RunManifest(
        "run",
        FakePlugin.createConfiguration(
            "database.clusters=2",
            "recording.recorders=1",
            "database.leave-running=" + leaveRunning),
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

  /** Returns the cell's three agents: its coordinator's, its standby's and another. */
  private List<FakeAgent> listAgents(int cellIndex) {
    Cell cell = manifest.listCells().get(cellIndex);
    return Stream.concat(
            cell.coordinators().stream().map(Placement.Location::agent), cell.agents().stream())
        .distinct()
        .map(agents::get)
        .toList();
  }

  private void plantAnomaly(int cellIndex) {
    for (FakeAgent agent : listAgents(cellIndex)) {
      agent.kind = Kind.INVALID;
      agent.kindAfterResumption = Kind.INVALID;
    }
  }

  private void assertAnomalyIsProvenInFirstCell() throws IOException {
    assertThat(finishRun()).containsExactly(Kind.INVALID, Kind.VALID);
    assertThat(runOutcome.kind().getExitCode()).isEqualTo(1);
    assertThat(directory.resolve("cells/cell1/proofs/G1a-1.json")).exists();
  }

  /** Returns the outcome in each cell's subdirectory. */
  private List<Kind> finishRun() throws IOException {
    CoordinatorHost host =
        (CoordinatorHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorHost.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getManifest" -> manifest;
                      case "getRunDirectory" -> directory;
                      case "isStopRequested" -> isHeal || loop.getClockMillis() >= stopMillis;
                      case "isFinishRequested" -> isHeal;
                      case "printMessage" -> messages.add((String) arguments[0]);
                      case "sendStatusRequest" ->
                          CompletableFuture.failedFuture(new IOException("no route"));
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    runOutcome = new RootCoordinator(loop, fleet, host).finishRun();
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
  void cellWithoutMachinesIsUnknownAndDelaysNothing() throws IOException {
    formCells();
    listAgents(1).forEach(agent -> agent.outageStartMillis = 30_000);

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
    listAgents(0).forEach(agent -> agent.writesResults = false);

    assertThat(finishRun()).containsExactly(Kind.UNKNOWN, Kind.VALID);
  }

  @Test
  void thirdMachineResumesACellThatHasLostBothCoordinators() throws IOException {
    formCells();
    plantAnomaly(0);
    getCoordinator(0, 0).outageStartMillis = 30_000;
    getCoordinator(0, 1).outageStartMillis = 30_000;

    assertAnomalyIsProvenInFirstCell();

    FakeAgent third = listAgents(0).getLast();
    assertThat(third.addedAddresses).contains(third.cellManifest.listenAddress());
    assertThat(third.cellManifest.listOtherCoordinators())
        .isEqualTo(manifest.listCells().getFirst().listCoordinatorAddresses());
  }

  @Test
  void cellsDirectoryHasTheAddressOfItsReplacementCoordinator() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = 30_000;
    getCoordinator(0, 1).outageStartMillis = 30_000;

    finishRun();

    RunFiles cellFiles = new RunFiles(directory).resolveCell(manifest.listCells().getFirst());
    assertThat(cellFiles.readManifest().localSettings().fleet().coordinators())
        .hasSize(3)
        .contains(listAgents(0).getLast().cellManifest.listenAddress());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rootEndsAFinishedCellThatAReplacementHasReopened(boolean leaveRunning) throws IOException {
    manifest = createManifest(leaveRunning);
    formCells();
    String runId = manifest.listCells().getFirst().runId();
    FakeAgent third = listAgents(0).getLast();
    for (FakeAgent agent : listAgents(0).subList(0, 2)) {
      agent.outageStartMillis = CELL_DURATION_MILLIS - 1_000;
    }
    loop.addPeriodicTask(
        Duration.ofMillis(100),
        () -> {
          if (third.startCount > 0 && getCoordinator(0, 0).outageEndMillis == Long.MAX_VALUE) {
            for (FakeAgent agent : listAgents(0)) {
              agent.outageEndMillis = loop.getClockMillis();
              agent.activeRunId = runId;
            }
          }
        });
    listAgents(1).getLast().activeRunId = "other";

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);

    assertThat(third.hasFinished()).isFalse();
    assertThat(listAgents(0)).map(agent -> agent.endedRunIds).containsOnly(List.of(runId));
    assertThat(listAgents(0)).map(agent -> agent.hasStoppedNodes).containsOnly(!leaveRunning);
    assertThat(listAgents(1)).flatMap(agent -> agent.endedRunIds).isEmpty();
  }

  @Test
  void standbyWithoutThePluginDoesNotEndItsCell() throws IOException {
    formCells();
    plantAnomaly(0);
    getCoordinator(0, 1).hasPlugin = false;

    assertAnomalyIsProvenInFirstCell();
    assertThat(messages).anyMatch(message -> message.contains("unknown plugin"));
  }

  @Test
  void machineWithoutThePluginIsPassedOver() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = 30_000;
    getCoordinator(0, 1).hasPlugin = false;

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
    assertThat(getCoordinator(0, 1).startCount).isEqualTo(1);
  }

  @Test
  void firstCoordinatorsWithoutThePluginRefuseTheRun() throws IOException {
    formCells();
    getCoordinator(0, 0).hasPlugin = false;
    getCoordinator(1, 0).hasPlugin = false;

    assertThat(finishRun()).containsExactly(Kind.BAD_INPUT, Kind.BAD_INPUT);
    assertThat(runOutcome.kind().getExitCode()).isEqualTo(254);
    assertThat(loop.getClockMillis()).isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outcome", "results", "proofs"})
  void anotherMachineChecksAgainIfAFullDiskLosesTheCoordinators(String lostFiles)
      throws IOException {
    formCells();
    plantAnomaly(0);
    getCoordinator(0, 0).writesProofs = false;
    getCoordinator(0, 0).writesResults = lostFiles.equals("proofs");
    getCoordinator(0, 0).writesOutcome = !lostFiles.equals("outcome");

    assertAnomalyIsProvenInFirstCell();
  }

  @Test
  void cellThatAdvancesSurvivesAnyNumberOfAgentRestarts() throws IOException {
    formCells();
    listAgents(0).forEach(agent -> agent.lifetimeMillis = 5_000);

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
    assertThat(runOutcome.kind().getExitCode()).isZero();
    assertThat(cellsByRunId.get(manifest.listCells().getFirst().runId()).epoch).isGreaterThan(10);
  }

  @Test
  void cellThatEndsUnsealedIsResumedOnlyByHeal() throws IOException {
    formCells();
    for (FakeAgent agent : listAgents(0)) {
      agent.kind = Kind.UNKNOWN;
      agent.completeRecorders = List.of();
    }
    assertThat(finishRun()).containsExactly(Kind.UNKNOWN, Kind.VALID);
    assertThat(listAgents(0)).map(agent -> agent.startCount).containsExactly(1, 1, 0);

    isHeal = true;

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
  }

  @Test
  void cellWithoutResultsDeliversItsAnnouncedProof() throws IOException {
    formCells();
    plantAnomaly(0);
    for (FakeAgent agent : listAgents(0)) {
      agent.writesResults = false;
      agent.writesAnnouncedProof = true;
    }

    assertThat(finishRun()).containsExactly(Kind.INVALID, Kind.VALID);
    assertThat(directory.resolve("cells/cell1/proofs/G1a-announced.json")).exists();
  }

  /** The first cell's check times out after an announcement, and a second check proves nothing. */
  private void configureAnnouncedAnomaly() {
    for (FakeAgent agent : listAgents(0)) {
      agent.kind = Kind.INVALID;
      agent.kindAfterResumption = Kind.UNKNOWN;
      agent.writesResults = false;
    }
    getCoordinator(0, 0).writesAnnouncedProof = true;
  }

  private void assertAnnouncedProofIsCollected() throws IOException {
    assertThat(finishRun()).containsExactly(Kind.INVALID, Kind.VALID);
    Path proofDirectory = directory.resolve("cells/cell1/proofs");
    assertThat(proofDirectory.resolve("G1a-announced.json")).exists();
    assertThat(runOutcome.summary()).contains(proofDirectory.toString());
  }

  @Test
  void cellWithAnAnnouncedProofIsCollectedWithoutASecondCheck() throws IOException {
    formCells();
    configureAnnouncedAnomaly();

    assertAnnouncedProofIsCollected();
    assertThat(listAgents(0)).map(agent -> agent.startCount).containsExactly(1, 1, 0);
  }

  @Test
  void announcedProofSurvivesAHealWithUnknownResults() throws IOException {
    formCells();
    configureAnnouncedAnomaly();
    finishRun();
    FakeAgent coordinator = getCoordinator(0, 0);
    loop.addPeriodicTask(
        Duration.ofMillis(100), () -> coordinator.writesResults = coordinator.startCount > 1);
    isHeal = true;

    assertAnnouncedProofIsCollected();
    assertThat(coordinator.hasResults()).isTrue();
  }

  @Test
  void healReplacesAnAnnouncedProofWithAReport() throws IOException {
    formCells();
    configureAnnouncedAnomaly();
    assertAnnouncedProofIsCollected();
    plantAnomaly(0);
    listAgents(0).forEach(agent -> agent.writesResults = true);
    getCoordinator(0, 0).writesAnnouncedProof = false;
    getCoordinator(0, 0).writesResults = false;
    getCoordinator(0, 0).kindAfterResumption = Kind.UNKNOWN;
    isHeal = true;

    assertAnomalyIsProvenInFirstCell();
    assertThat(directory.resolve("cells/cell1/proofs/G1a-announced.json")).doesNotExist();
  }

  @Test
  void healKeepsTheUsersFilesAmongACellsProofs() throws IOException {
    formCells();
    configureAnnouncedAnomaly();
    assertAnnouncedProofIsCollected();
    Path proofDirectory = directory.resolve("cells/cell1/proofs");
    Files.writeString(proofDirectory.resolve("notes.txt"), "notes");
    Files.writeString(proofDirectory.resolve("G1a-1.json"), "annotated");
    plantAnomaly(0);
    listAgents(0).forEach(agent -> agent.writesResults = true);
    getCoordinator(0, 0).writesAnnouncedProof = false;
    isHeal = true;

    assertAnomalyIsProvenInFirstCell();
    assertThat(proofDirectory.resolve("notes.txt")).hasContent("notes");
    assertThat(proofDirectory.resolve("G1a-1.json.1")).hasContent("annotated");
    assertThat(proofDirectory.resolve("G1a-1.json")).hasContent("{}");
  }

  @Test
  void healCollectsTheProofsOfAnInvalidCell() throws IOException {
    formCells();
    plantAnomaly(0);
    listAgents(0).forEach(agent -> agent.writesResults = false);
    assertThat(finishRun()).containsExactly(Kind.INVALID, Kind.VALID);
    new RunFiles(directory).writeStatus(RunStatus.createIdle(manifest, runOutcome));
    assertThat(new RunFiles(directory).needsHeal()).isTrue();

    listAgents(0).forEach(agent -> agent.writesResults = true);
    isHeal = true;

    assertAnomalyIsProvenInFirstCell();
  }

  @Test
  void cellWhoseFirstCoordinatorIsLostAtItsStartRunsWithThePlannedPlacement() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = 0;

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
    assertThat(getCoordinator(0, 1).cellManifest.placement())
        .isEqualTo(manifest.listCells().getFirst().placement());
    assertThat(getCoordinator(1, 0).cellManifest.plannedPlacement())
        .isEqualTo(manifest.listCells().getLast().placement());
  }

  @Test
  void stopReachesACoordinatorThroughTheAgentsOfItsCell() throws IOException {
    formCells();
    getCoordinator(0, 0).outageStartMillis = 10_000;
    stopMillis = 20_000;

    assertThat(finishRun()).containsExactly(Kind.VALID, Kind.VALID);
    assertThat(cellsByRunId.values()).allMatch(cell -> cell.endMillis < stopMillis + 2_000);
  }

  @Test
  void standbyOfTheRootFindsEachCellsRecordersAfterTheRun() throws IOException {
    formCells();
    finishRun();
    RunFiles standby = new RunFiles(Files.createDirectory(directory.resolve("standby")));
    standby.writeManifest(manifest);

    new CellPlacementQuery(loop, fleet, standby).updatePlacements();

    for (Cell cell : manifest.listCells()) {
      assertThat(standby.resolveCell(cell).readManifest().placement().recorders())
          .hasSize(1)
          .isEqualTo(cell.placement().recorders());
    }
  }

  @Test
  void cleanUpNeedsTheAnswerOfAnAgentWithoutAKnownFault() throws IOException {
    formCells();
    CellRelease release = new CellRelease(loop, fleet, new RunFiles(directory));
    assertThat(release.releaseAgents(Map.of())).isEmpty();

    agents.get("e").connected = false;

    assertThat(release.releaseAgents(Map.of()))
        .singleElement()
        .asString()
        .contains("agent e did not answer");
  }

  private AgentRelease createAgentRelease() {
    Placement.Location node = new Placement.Location("n1", "e", "e", 1);
    return new AgentRelease(
        loop,
        fleet,
        manifest.withRun(
            new RunDescription(
                "run", manifest.configuration(), new Placement(List.of(), List.of(node)))));
  }

  @Test
  void cleanUpStopsRunningNodesWithoutOpeningTheRun() {
    manifest = createManifest(true);

    assertThat(createAgentRelease().releaseAgents(List.of())).isEmpty();

    assertThat(agents.values()).allMatch(agent -> agent.hasStoppedNodes);
  }

  @Test
  void cleanUpOfAnUndividedRunNeedsEveryAgentsAnswer() {
    AgentRelease release = createAgentRelease();
    assertThat(release.releaseAgents(List.of())).isEmpty();

    agents.get("e").connected = false;
    agents.get("f").connected = false;

    assertThat(release.releaseAgents(List.of()))
        .satisfiesExactly(
            problem -> assertThat(problem).contains("agent e did not answer"),
            problem -> assertThat(problem).contains("1 of the 6 fleet.agents did not connect"));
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
