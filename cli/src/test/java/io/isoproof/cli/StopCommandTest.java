package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Protocol;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code stop} in the directory of a fleet run whose coordinator has died. */
class StopCommandTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  @TempDir Path directory;
  @AutoClose Transport transport;
  private final Queue<String> stoppedRunIds = new ConcurrentLinkedQueue<>();
  private Placement.Location deadCoordinator;

  @BeforeEach
  void openTransport() throws IOException {
    transport = new Transport(1, null);
    deadCoordinator = startCoordinator(Integer.MAX_VALUE);
  }

  /** Starts a coordinator that becomes active after {@code failedRequestCount} requests. */
  private Placement.Location startCoordinator(int failedRequestCount) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public Object onRequest(Connection connection, Request<?> request) throws IOException {
            if (requestCount.getAndIncrement() < failedRequestCount) {
              throw new IOException("The coordinator is not active");
            }
            String runId = ((StatusRequest.StopCell) request).runId();
            stoppedRunIds.add(runId);
            return RunStatus.createIdle(createManifest(runId, List.of(), deadCoordinator), null);
          }
        };
    Protocol protocol =
        new Protocol(
            AgentProtocols.SCOPE, List.of(StatusRequest.class), AgentProtocols.IDLE_TIMEOUT);
    int port =
        transport.listen(new InetSocketAddress(HOST, 0), protocol, handler).getAddress().getPort();
    return new Placement.Location("coordinator", "agent", HOST.getHostAddress(), port);
  }

  private static RunManifest createManifest(
      String runId, List<Cell> cells, Placement.Location... coordinators) {
    List<String> addresses =
        List.of(coordinators).stream().map(Placement.Location::formatAddress).toList();
    var fleet = new LocalSettings.FleetSection(addresses, null, 1, Duration.ZERO);
    return new RunManifest(
        runId,
        new TestFileParser().parseTestFile(null).configuration(),
        new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, fleet, 0),
        addresses.getFirst(),
        new Placement(List.of(), List.of(), cells),
        false);
  }

  private static Cell createCell(String name, Placement.Location... coordinators) {
    return new Cell(name, "run_" + name, 0, 1, List.of(coordinators), List.of("agent"));
  }

  private void runStop(RunManifest manifest) throws Exception {
    new RunFiles(directory).writeManifest(manifest);
    StopCommand command = new StopCommand();
    command.run.directory = directory;
    assertThat(command.call()).isZero();
  }

  @Test
  void stopReachesAStandbyAfterItsTakeover() throws Exception {
    runStop(createManifest("run", List.of(), deadCoordinator, startCoordinator(2)));

    assertThat(stoppedRunIds).containsExactly("run");
  }

  @Test
  void stopWithoutARootReachesACellsStandbyAfterItsTakeover() throws Exception {
    List<Cell> cells =
        List.of(
            createCell("cell1", startCoordinator(0)),
            createCell("cell2", deadCoordinator, startCoordinator(2)));

    runStop(createManifest("run", cells, deadCoordinator));

    assertThat(stoppedRunIds).containsExactly("run_cell1", "run_cell2");
  }

  @Test
  void stopWithoutARootReachesACellsReplacementCoordinator() throws Exception {
    Cell cell = createCell("cell1", deadCoordinator);
    RunFiles cellFiles = new RunFiles(directory).resolveCell(cell);
    Files.createDirectories(cellFiles.directory());
    cellFiles.writeManifest(
        createManifest(cell.runId(), List.of(), deadCoordinator, startCoordinator(0)));

    runStop(createManifest("run", List.of(cell), deadCoordinator));

    assertThat(stoppedRunIds).containsExactly("run_cell1");
  }
}
