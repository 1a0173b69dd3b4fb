package io.isoproof.agent.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentDescription.Availability;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessEvent.Kind;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Cluster;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.transport.Json;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgentServiceTest {
  /** A coordinator that never answers a report. */
  private static final class RecordingLink implements CoordinatorLink {
    final List<CoordinatorRequest.Report> reports = new ArrayList<>();

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public String getLocalHost() {
      return "127.0.0.1";
    }

    @Override
    public CompletableFuture<Void> sendReport(CoordinatorRequest.Report report) {
      reports.add(report);
      return new CompletableFuture<>();
    }
  }

  private static final Map<String, Fault> FAULTS =
      Map.of(
          "crash",
          new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")),
          "restart",
          new Fault.ProcessFault(FaultTypes.RESTART, List.of("n1")),
          "pause",
          new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")));

  private final InMemoryHost host = new InMemoryHost();
  private AgentService service;
  private RecordingLink link;
  private InMemoryHost.Control node;

  @BeforeEach
  void startNode() throws IOException {
    startAgent();
    link = openRun("first", 2);
    service.handleRequest(link, new AgentRequest.StartNode("n1"));
    node = host.runs.get("first").processes.get("n1");
  }

  private void startAgent() throws IOException {
    service =
        new AgentService(
            new AgentService.Settings("a1", List.of(Role.values()), Duration.ofMinutes(10)), host);
    service.recoverRun();
  }

  private RecordingLink openRun(String runId, long epoch) throws IOException {
    RecordingLink opened = new RecordingLink();
    service.handleRequest(
        opened,
        new AgentRequest.OpenRun(
            new RunAssignment("plugin", new Cluster(runId, List.of(), Map.of()), List.of(), false),
            epoch));
    return opened;
  }

  private void advanceClock(Duration duration) {
    host.clockMillis += duration.toMillis();
    service.listPeriodicTasks().forEach(Runnable::run);
  }

  private ProcessStatus getNodeStatus() throws IOException {
    return ((AgentStatus) service.handleRequest(openRun("first", 2), new AgentRequest.GetStatus()))
        .processes()
        .getFirst();
  }

  private void expectRefusal(String runId, long epoch, Reason expected) {
    assertThatThrownBy(() -> openRun(runId, epoch))
        .matches(error -> RequestFailedException.hasReason(error, expected));
  }

  @ParameterizedTest
  @CsvSource({
    "crash, crash, 1",
    "crash, restart, 2",
    "pause, pause, 1",
    "pause, pause, 2",
    "crash, pause, 1",
    "crash, pause, 2",
    "pause, crash, 1",
    "pause, crash, 2"
  })
  void overlappingFaultsEndWithTheLastOne(String firstKind, String secondKind, long firstHealedId)
      throws IOException {
    service.handleRequest(
        link, new AgentRequest.ApplyFault(1, FAULTS.get(firstKind), Duration.ofMinutes(1)));
    service.handleRequest(
        link, new AgentRequest.ApplyFault(2, FAULTS.get(secondKind), Duration.ofMinutes(1)));

    service.handleRequest(link, new AgentRequest.HealFault(firstHealedId));
    assertThat(node.alive && !node.suspended).isFalse();

    advanceClock(Duration.ofMinutes(1));
    assertThat(node.alive && !node.suspended).isTrue();
  }

  @Test
  void replacedCoordinatorIsRefusedAfterARestart() throws IOException {
    startAgent();
    expectRefusal("first", 1, Reason.STALE_EPOCH);
  }

  @Test
  void runWithACoordinatorKeepsOtherRunsOut() throws IOException {
    advanceClock(Duration.ofHours(1));
    assertThat(service.describeAgent(link).availability()).isEqualTo(Availability.IN_USE);
    expectRefusal("second", 0, Reason.BUSY);
  }

  @Test
  void runWhoseCoordinatorDoesNotReturnIsPreempted() throws IOException {
    startAgent();
    advanceClock(Duration.ofSeconds(40));
    expectRefusal("second", 0, Reason.BUSY);
    advanceClock(Duration.ofSeconds(10));
    assertThat(node.alive).isTrue();

    openRun("second", 0);
    assertThat(node.alive).isFalse();
  }

  @Test
  void restartedAgentAdoptsARunningNodeAndHealsItsPause() throws IOException {
    service.handleRequest(
        link, new AgentRequest.ApplyFault(1, FAULTS.get("pause"), Duration.ofHours(1)));
    startAgent();
    assertThat(getNodeStatus().state()).isEqualTo(ProcessStatus.State.RUNNING);
    assertThat(node.suspended).isFalse();
    assertThat(node.launchCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseHasAnEffectAfterAHealWhoseRecordWasNotWritten(boolean writeIsRepeated)
      throws IOException {
    applyFault("pause");
    node.diskFull = true;
    service.handleRequest(link, new AgentRequest.HealFault(1));
    node.diskFull = false;
    if (writeIsRepeated) {
      advanceClock(Duration.ofSeconds(1));
      assertThat(host.runs.get("first").readProcessRecords().getFirst().faultIds()).isEmpty();
    }
    startAgent();
    link = openRun("first", 2);

    service.handleRequest(
        link, new AgentRequest.ApplyFault(2, FAULTS.get("pause"), Duration.ofMinutes(1)));
    assertThat(node.suspended).isTrue();
    service.handleRequest(link, new AgentRequest.HealFault(2));
    assertThat(node.suspended).isFalse();
  }

  @Test
  void statusNamesTheTargetsThatAFaultMissed() throws IOException {
    service.handleRequest(link, new AgentRequest.StartNode("n2"));
    node.alive = false;

    var status =
        (FaultStatus)
            service.handleRequest(
                link,
                new AgentRequest.ApplyFault(
                    1,
                    new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1", "n2", "n3")),
                    Duration.ofMinutes(1)));

    assertThat(status.state()).isEqualTo(FaultStatus.State.APPLIED);
    assertThat(status.missedTargets())
        .isEqualTo("n1: it is in state EXITED; n3: it has not been started");
  }

  private void markReady() throws IOException {
    service.handleRequest(link, new AgentRequest.MarkReady("n1", node.launchCount));
  }

  private List<Kind> listEventKinds() throws IOException {
    return getNodeStatus().events().stream().map(ProcessEvent::kind).toList();
  }

  private void applyFault(String kind) throws IOException {
    service.handleRequest(
        link, new AgentRequest.ApplyFault(1, FAULTS.get(kind), Duration.ofMinutes(1)));
  }

  @Test
  void exitOfAReadyNodeIsJournaledUntilItIsAcknowledged() throws IOException {
    markReady();
    node.alive = false;
    advanceClock(Duration.ofSeconds(1));
    startAgent();
    assertThat(listEventKinds()).containsExactly(Kind.READY, Kind.EXITED);
    ProcessEvent exit = getNodeStatus().events().getLast();
    assertThat(exit)
        .isEqualTo(
            new ProcessEvent(
                1_000, true, Kind.EXITED, "exited with code 139", 139, "", null, null));

    service.handleRequest(openRun("first", 2), new AgentRequest.AcknowledgeEvent("n1", exit.id()));
    assertThat(listEventKinds()).containsExactly(Kind.READY);
  }

  @Test
  void exitJustBeforeACrashIsRecordedIsNotRequested() throws IOException {
    markReady();
    node.beforeRecordWrite = () -> node.alive = false;
    applyFault("crash");
    assertThat(listEventKinds()).containsExactly(Kind.READY, Kind.HELD, Kind.EXITED);
  }

  @Test
  void exitBeforeReadinessIsAFailedStart() throws IOException {
    node.alive = false;
    advanceClock(Duration.ofSeconds(1));
    assertThat(listEventKinds()).containsExactly(Kind.START_FAILED);
  }

  @Test
  void readinessOfAnEarlierIncarnationIsIgnored() throws IOException {
    service.handleRequest(link, new AgentRequest.MarkReady("n1", node.launchCount - 1));
    assertThat(listEventKinds()).isEmpty();
  }

  @Test
  void restartedAgentJournalsAnExitThatItMissed() throws IOException {
    markReady();
    node.alive = false;
    startAgent();
    assertThat(listEventKinds()).containsExactly(Kind.READY, Kind.EXITED);
    assertThat(getNodeStatus().events().getLast().timeKnown()).isFalse();
  }

  @Test
  void nodeThatDiesWithItsMachineIsStoppedWithoutAnExit() throws IOException {
    node.alive = false;
    node.poweredOff = true;
    startAgent();
    assertThat(getNodeStatus().state()).isEqualTo(ProcessStatus.State.STOPPED);
    assertThat(listEventKinds()).containsExactly(Kind.STOPPED);
  }

  @Test
  void shutdownThatHangsIsJournaledWithThePluginsTimeout() throws IOException {
    node.stopResult = new ProcessControl.StopResult(true, OptionalInt.empty());
    applyFault("restart");
    assertThat(listEventKinds()).containsExactly(Kind.HELD, Kind.STOP_TIMED_OUT);
    assertThat(getNodeStatus().events().getLast().description()).contains("within 7.0 s");
  }

  @ParameterizedTest
  @CsvSource({"6, STOPPED", "7, STOP_TIMED_OUT"})
  void stopFailsOnlyAfterThePluginsTimeout(int seconds, Kind expectedLastKind) throws IOException {
    node.stopResult = new ProcessControl.StopResult(true, OptionalInt.empty());
    service.handleRequest(link, new AgentRequest.StopProcess("n1", Duration.ofSeconds(seconds)));
    assertThat(listEventKinds()).endsWith(expectedLastKind);
  }

  @Test
  void resumedNodeIsReadyAgain() throws IOException {
    markReady();
    applyFault("pause");
    advanceClock(Duration.ofMinutes(1));
    assertThat(listEventKinds()).containsExactly(Kind.READY, Kind.HELD, Kind.READY);
  }

  @Test
  void closingAgentReportsTheStopAndThePanicOfItsNode() {
    node.stopResult = new ProcessControl.StopResult(false, OptionalInt.of(101));
    var _ = service.close();
    assertThat(link.reports.getLast().status().processes().getFirst().events())
        .extracting(ProcessEvent::kind)
        .containsExactly(Kind.STOPPED, Kind.STOP_FAILED);
  }

  /** In a reboot, the monitor, the node and the agent get SIGTERM at about the same time. */
  @Test
  void monitorThatEndsTogetherWithItsAgentIsAnInterruption() {
    node.monitorKilled = true;
    node.alive = false;
    node.stopResult = new ProcessControl.StopResult(false, OptionalInt.empty(), true);
    advanceClock(Duration.ofMillis(100));
    var _ = service.close();
    assertThat(link.reports.getLast().status().processes().getFirst().events())
        .extracting(ProcessEvent::kind)
        .containsExactly(Kind.STOPPED);
  }

  @Test
  void nodeWhoseDirectoryWasReplacedStaysDown() throws IOException {
    markReady();
    applyFault("crash");
    node.hasRunDirectory = false;
    advanceClock(Duration.ofMinutes(1));
    assertThat(listEventKinds()).containsExactly(Kind.READY, Kind.HELD, Kind.STOPPED);
    for (String name : List.of("n1", "n2")) {
      assertThatThrownBy(() -> service.handleRequest(link, new AgentRequest.StartNode(name, true)))
          .matches(error -> RequestFailedException.hasReason(error, Reason.DATA_LOST));
    }
    assertThat(node.launchCount).isOne();
  }

  @Test
  void nodeOfAnAbandonedRunIsReportedAsStopped() throws IOException {
    startAgent();
    advanceClock(Duration.ofMinutes(11));
    assertThat(node.alive).isFalse();
    assertThat(getNodeStatus().state()).isEqualTo(ProcessStatus.State.STOPPED);
  }

  @Test
  void unacknowledgedOutputGoesToTheNextCoordinatorInOrder() throws IOException {
    service.handleRequest(link, new AgentRequest.StartChecker("checker", Json.MAPPER.nullNode()));
    Consumer<String> output = host.runs.get("first").processes.get("checker").output;
    output.accept("1");
    assertThat(openRun("first", 3).reports.getFirst().checkerOutput()).hasToString("[1]");
    output.accept("2");
    assertThat(openRun("first", 4).reports.getFirst().checkerOutput()).hasToString("[1, 2]");
  }

  @Test
  void nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun() throws IOException {
    applyFault("crash");
    node.diskFull = true;
    service.handleRequest(link, new AgentRequest.HealFault(1));

    startAgent();
    advanceClock(Duration.ofMinutes(11));

    assertThat(node.alive).isFalse();
    assertThat(node.orphanCount).as("the servers that no agent supervises").isZero();
  }
}
