package io.isoproof.systemtests;

import io.isoproof.agent.Machine;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.host.SystemScheduler;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Request;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Speaks an agent's protocol over a real connection, for one worker process that runs no
 * transaction. It makes fleets testable that one machine could not run. Thread-safe.
 */
final class SimulatedWorkerAgent implements ConnectionHandler {
  private static final String LATENCIES = createLatencies();

  private final String name;
  private final CountDownLatch faultBarrier;
  private volatile TaskResult lastResult;
  private volatile AgentRequest.StartWorker worker;
  private volatile WorkerStatus.Phase phase = WorkerStatus.Phase.IDLE;

  /** Creates an agent that confirms a fault only once {@code faultBarrier} has reached 0. */
  SimulatedWorkerAgent(String name, CountDownLatch faultBarrier) {
    this.name = name;
    this.faultBarrier = faultBarrier;
  }

  private static String createLatencies() {
    Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    new Random(1).longs(100, 1_000, 50_000).forEach(histogram::recordValue);
    return Histograms.encodeHistogram(histogram);
  }

  @Override
  public void onOpen(Connection connection) {
    sendRequest(
        connection,
        new CoordinatorRequest.Register(
            new AgentDescription(
                name,
                Machine.VERSION,
                "127.0.0.1",
                1,
                false,
                List.of(Role.WORKER),
                1,
                0,
                0,
                null,
                Map.of(),
                "",
                null,
                0,
                AgentDescription.Availability.AVAILABLE)));
    var _ =
        connection
            .getChannel()
            .eventLoop()
            .scheduleAtFixedRate(() -> sendReport(connection), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public Object onRequest(Connection connection, Request<?> request) throws InterruptedException {
    return switch (request) {
      case AgentRequest.OpenRun _ -> new AgentStatus(List.of(), List.of(), 0, null, List.of());
      case AgentRequest.StartWorker start -> {
        worker = start;
        yield createProcessStatus();
      }
      case AgentRequest.SendToWorker message -> {
        processWorkerRequest(message.request());
        yield null;
      }
      case AgentRequest.ApplyFault apply -> {
        faultBarrier.countDown();
        faultBarrier.await();
        yield new FaultStatus(apply.faultId(), FaultStatus.State.APPLIED, "");
      }
      case AgentRequest.HealFault heal ->
          new FaultStatus(heal.faultId(), FaultStatus.State.HEALED, "");
      case AgentRequest.DelegatedCall call -> call instanceof AgentRequest.ProbeMachine;
      case AgentRequest.EndRun _, AgentRequest.ListFiles _ -> List.of();
      default -> null;
    };
  }

  private void processWorkerRequest(WorkerRequest request) {
    switch (request) {
      case WorkerRequest.Start _ -> phase = WorkerStatus.Phase.RUNNING;
      case WorkerRequest.AppendAndRead probe -> lastResult = TaskResult.of(probe.taskId());
      case WorkerRequest.Read read ->
          lastResult =
              TaskResult.ofReads(
                  read.taskId(),
                  Collections.nCopies(
                      read.reads().size(),
                      new ReadResult(
                          ReadResult.Status.ANSWERED,
                          0,
                          0,
                          List.of(0),
                          List.of(0),
                          List.of(),
                          null,
                          null,
                          null)));
      default -> phase = WorkerStatus.Phase.IDLE;
    }
  }

  private ProcessStatus createProcessStatus() {
    return new ProcessStatus(
        worker.name(),
        Role.WORKER,
        ProcessStatus.State.RUNNING,
        1,
        List.of(),
        SystemScheduler.readClockMillis() / 100,
        0);
  }

  private void sendReport(Connection connection) {
    if (worker != null) {
      WorkerStatus status =
          new WorkerStatus(
              worker.parameters().streamId(),
              phase,
              lastResult,
              0,
              0,
              0,
              0,
              0,
              0,
              LATENCIES,
              LATENCIES,
              null,
              false,
              true,
              0,
              0,
              0,
              false,
              0,
              0L,
              null,
              WorkerStatus.Saturation.NONE);
      sendRequest(
          connection,
          new CoordinatorRequest.Report(
              new AgentStatus(List.of(createProcessStatus()), List.of(), 0, null, List.of()),
              List.of(status),
              List.of(),
              0));
    }
  }

  private static void sendRequest(Connection connection, CoordinatorRequest request) {
    var _ = connection.sendRequest(request, Duration.ofMinutes(1));
  }
}
