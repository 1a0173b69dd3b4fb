package io.isoproof.agent.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.EndRun;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.api.Cluster;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.storage.RunCompletion;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent refuses once the coordinator with epoch 2 has opened run "first". */
class FencingTest {
  private static final class Link implements CoordinatorLink {
    boolean open = true;

    @Override
    public boolean isOpen() {
      return open;
    }

    @Override
    public String getLocalHost() {
      return "127.0.0.1";
    }

    @Override
    public CompletableFuture<Void> sendReport(CoordinatorRequest.Report report) {
      return new CompletableFuture<>();
    }
  }

  private static final EndRun FINISH = new EndRun(false, false, "verdict", RunCompletion.FINISHED);

  private final InMemoryHost host = new InMemoryHost();
  private AgentService service;
  private Link link;
  private InMemoryHost.Control node;

  @BeforeEach
  void startNode() throws IOException {
    startAgent();
    link = openRun("first", 2, false);
    service.handleRequest(link, new AgentRequest.StartNode("n1"));
    node = host.runs.get("first").processes.get("n1");
  }

  private void startAgent() throws IOException {
    service =
        new AgentService(
            new AgentService.Settings("a1", List.of(Role.values()), Duration.ofMinutes(10)), host);
    service.recoverRun();
  }

  private Link openRun(String runId, long epoch, boolean resumesEndedRun) throws IOException {
    Link opened = new Link();
    RunAssignment run =
        new RunAssignment("plugin", new Cluster(runId, List.of(), Map.of()), List.of(), false);
    service.handleRequest(opened, new AgentRequest.OpenRun(run, epoch, 1, resumesEndedRun));
    return opened;
  }

  private static void expectRefusal(Reason expected, ThrowingCallable request) {
    assertThatThrownBy(request).matches(error -> RequestFailedException.hasReason(error, expected));
  }

  private boolean hasActiveRun() throws IOException {
    return service.describeAgent(link).activeRun() != null;
  }

  private RunEnd getRunEnd() throws IOException {
    return (RunEnd) service.handleRequest(new Link(), new AgentRequest.GetRunEnd("first"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void finishedRunStaysEndedAndKeepsItsOutcomeAfterARestart(long epoch) throws IOException {
    service.handleRequest(link, FINISH);
    startAgent();

    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", epoch, false));

    assertThat(hasActiveRun()).isFalse();
    assertThat(getRunEnd())
        .isEqualTo(
            new RunEnd("first", 2, RunEnd.Kind.FINISHED, false, "verdict", RunCompletion.FINISHED));
    expectRefusal(Reason.RUN_ENDED, () -> service.rejectAssignment("first"));
  }

  @Test
  void endOnAFullDiskIsStoredOnceThereIsSpace() throws IOException {
    host.diskFull = true;
    service.handleRequest(link, FINISH);
    host.diskFull = false;
    service.listPeriodicTasks().forEach(Runnable::run);
    startAgent();

    assertThat(getRunEnd().status()).isEqualTo("verdict");
  }

  @Test
  void restartedAgentCompletesAnEndThatItHadStored() throws IOException {
    host.writeRunEnds(
        List.of(
            new RunEnd(
                "first", 2, RunEnd.Kind.FINISHED, false, "verdict", RunCompletion.FINISHED)));

    startAgent();

    assertThat(hasActiveRun()).isFalse();
    assertThat(node.alive).isFalse();
  }

  private void cleanUpFirstRun(boolean leaveNodesRunning) throws IOException {
    service.handleRequest(
        new Link(),
        new AgentRequest.CleanUpRun(host.runs.get("first").getAssignment(), leaveNodesRunning));
  }

  @Test
  void cleanUpKeepsTheNodesOfALaterRun() throws IOException {
    service.handleRequest(link, new EndRun(true, false));
    Link secondLink = openRun("second", 1, false);
    service.handleRequest(secondLink, new AgentRequest.StartNode("n1"));
    service.handleRequest(secondLink, new EndRun(true, false));

    cleanUpFirstRun(false);

    assertThat(host.runs.get("second").processes.get("n1").alive).isTrue();
    openRun("second", 2, false);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void cleanUpStopsNodesUnlessTheyAreLeftRunning(boolean hasEnded, boolean leaveNodesRunning)
      throws IOException {
    if (hasEnded) {
      service.handleRequest(link, new EndRun(true, false));
    }
    link.open = false;

    cleanUpFirstRun(leaveNodesRunning);

    assertThat(hasActiveRun()).isFalse();
    assertThat(node.alive).isEqualTo(leaveNodesRunning);
    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", 2, false));
  }

  @Test
  void cleanUpIsRefusedWhileACoordinatorIsConnected() {
    expectRefusal(Reason.STALE_EPOCH, () -> cleanUpFirstRun(false));

    assertThat(node.alive).isTrue();
  }

  @Test
  void cleanUpOfAnInterruptedRunFencesItsCoordinator() throws IOException {
    service.stopRun("first", Map.of());

    cleanUpFirstRun(false);

    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", 2, false));
  }

  @Test
  void unsealedRunAdmitsOnlyALaterEpoch() throws IOException {
    service.handleRequest(link, new EndRun(true, false, "unknown", RunCompletion.UNFINISHED));

    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", 0, false));
    expectRefusal(Reason.STALE_EPOCH, () -> openRun("first", 1, false));
    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", 2, false));
    openRun("first", 3, false);
  }

  @Test
  void runThatTheAgentInterruptedAdmitsOnlyTheCurrentEpoch() throws IOException {
    var _ = service.close();
    startAgent();

    expectRefusal(Reason.STALE_EPOCH, () -> openRun("first", 1, false));
    assertThat(hasActiveRun()).isFalse();
    openRun("first", 2, false);
  }

  @Test
  void cleanUpOfAFinishedRunKeepsItsOutcome() throws IOException {
    service.handleRequest(link, new EndRun(true, false, "verdict", RunCompletion.FINISHED));

    service.handleRequest(openRun("first", 0, true), new EndRun(false, false));

    assertThat(node.alive).isFalse();
    assertThat(getRunEnd().status()).isEqualTo("verdict");
  }

  @Test
  void coordinatorOfAnEarlierRunLeavesTheNodesOfALaterOneRunning() throws IOException {
    var _ = service.close();
    startAgent();
    Link second = openRun("second", 1, false);
    service.handleRequest(second, new AgentRequest.StartNode("n1"));
    service.handleRequest(second, new EndRun(true, false));

    expectRefusal(Reason.RUN_ENDED, () -> openRun("first", 2, false));

    assertThat(host.runs.get("second").processes.get("n1").alive).isTrue();
  }

  @Test
  void coordinatorWithoutAnEpochActsOnlyWhileNoOtherIsConnected() throws IOException {
    expectRefusal(Reason.STALE_EPOCH, () -> openRun("first", 0, false));
    link.open = false;
    Link standby = openRun("first", 0, false);
    expectRefusal(
        Reason.STALE_EPOCH,
        () ->
            service.handleRequest(
                standby,
                new AgentRequest.ApplyFault(
                    1,
                    new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")),
                    Duration.ofMinutes(1))));

    openRun("first", 2, false);

    expectRefusal(
        Reason.STALE_EPOCH, () -> service.handleRequest(standby, new EndRun(false, false)));
    assertThat(node.alive).isTrue();
  }

  @Test
  void overtakenRequestWithoutAnEpochKeepsTheEpochOfItsConnection() throws IOException {
    RunAssignment run = service.describeAgent(link).activeRun();

    service.handleRequest(link, new AgentRequest.OpenRun(run, 0));

    service.handleRequest(
        link,
        new AgentRequest.ApplyFault(
            1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")), Duration.ofMinutes(1)));
    assertThat(node.alive).isFalse();
  }

  @Test
  void endRequestThatWaitedForAnotherRequestIsRefusedAfterATakeover() throws Exception {
    FutureTask<Object> end = new FutureTask<>(() -> service.handleRequest(link, FINISH));
    Thread endThread = new Thread(end);
    host.runs.get("first").beforeLogRead =
        () -> {
          endThread.start();
          while (endThread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          openRun("first", 3, false);
        };

    service.handleRequest(link, new AgentRequest.ReadLogs(Duration.ZERO));

    assertThatThrownBy(end::get)
        .matches(error -> RequestFailedException.hasReason(error.getCause(), Reason.STALE_EPOCH));
    assertThat(node.alive).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "3, UNSEALED, true, true",
    "2, UNSEALED, false, true",
    "1, FINISHED, false, true",
    "1, UNSEALED, false, false",
    "2, FINISHED, true, false",
    "3, INTERRUPTED, false, false"
  })
  void missedEndIsAdoptedUnlessTheRunHasContinued(
      long epoch, RunEnd.Kind kind, boolean resumed, boolean expectsEnd) throws IOException {
    openRun("first", 2, resumed);

    service.handleRequest(
        new Link(),
        new AgentRequest.AdoptRunEnd(
            new RunEnd("first", epoch, kind, false, "status", RunCompletion.UNFINISHED)));

    assertThat(hasActiveRun()).isEqualTo(!expectsEnd);
    assertThat(node.alive).isEqualTo(!expectsEnd);
  }

  @Test
  void stuckFaultOfAnEarlierRunKeepsTheNextRunOut() throws IOException {
    service.handleRequest(
        link,
        new AgentRequest.ApplyFault(
            7,
            new Fault.LinkFault("partition", Map.of(), List.of(), Map.of()),
            Duration.ofMinutes(1)));
    host.runs.get("first").undoFails = true;
    service.handleRequest(link, FINISH);

    assertThatThrownBy(() -> openRun("second", 0, false))
        .hasMessageContaining("Fault 7 of run first is stuck");

    host.runs.get("first").undoFails = false;
    openRun("second", 0, false);
  }
}
