package io.isoproof.agent;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorRequest.Report;
import io.isoproof.agent.protocol.Role;
import io.isoproof.transport.Connection;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a run's status and process output to its current coordinator. Thread-safe; one thread runs
 * {@link #sendReports}.
 */
final class ReportSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportSender.class);
  private static final int MAX_QUEUED_LINE_COUNT = 10_000;

  private final BlockingDeque<WorkerStatus> workerStatuses = new LinkedBlockingDeque<>();
  private final BlockingDeque<JsonNode> checkerOutput = new LinkedBlockingDeque<>();
  private final Semaphore reportRequests = new Semaphore(0);
  private volatile @Nullable Connection coordinator;
  private volatile CompletableFuture<Void> pendingReport = new CompletableFuture<>();
  private final Map<Integer, WorkerStatus> lastStatusByStream = new ConcurrentHashMap<>();
  private volatile int intervalSeconds = 1;
  private volatile boolean stopped;

  /** Redirects reports at once, even if the previous coordinator has not answered the last one. */
  void setCoordinator(Connection connection, int newIntervalSeconds) {
    intervalSeconds = newIntervalSeconds;
    if (!connection.equals(coordinator)) {
      CompletableFuture<Void> previousReport = pendingReport;
      coordinator = connection;
      previousReport.cancel(false);
    }
    requestReport();
  }

  boolean hasCoordinator() {
    Connection connection = coordinator;
    return connection != null && connection.isOpen();
  }

  /** Queues an output line. Beyond the limit, the oldest line of the same role is discarded. */
  void queueLine(Role role, String line) {
    try {
      if (role == Role.WORKER) {
        queueWorkerStatus(Json.MAPPER.readValue(line, WorkerStatus.class));
      } else {
        appendBounded(checkerOutput, Json.MAPPER.readValue(line, JsonNode.class));
        requestReport();
      }
    } catch (JsonProcessingException _) {
      LOGGER.warn("Ignoring a line of {} output that is not the expected JSON: {}", role, line);
    }
  }

  /** Under a longer interval, a status that only updates counts waits for the next report. */
  private void queueWorkerStatus(WorkerStatus status) {
    appendBounded(workerStatuses, status);
    WorkerStatus previous = lastStatusByStream.put(status.streamId(), status);
    if (intervalSeconds == 1
        || previous == null
        || previous.phase() != status.phase()
        || !previous.completedTaskIds().equals(status.completedTaskIds())) {
      requestReport();
    }
  }

  private static <T> void appendBounded(BlockingDeque<T> queue, T element) {
    queue.addLast(element);
    if (queue.size() > MAX_QUEUED_LINE_COUNT) {
      queue.pollFirst();
    }
  }

  void requestReport() {
    reportRequests.release();
  }

  /** Sends a report at each interval and on request, until {@link #stop}. */
  void sendReports(Supplier<AgentStatus> statusSupplier) {
    try {
      while (!stopped) {
        var _ = reportRequests.tryAcquire(intervalSeconds, TimeUnit.SECONDS);
        reportRequests.drainPermits();
        Connection connection = coordinator;
        if (!stopped && connection != null && connection.isOpen()) {
          sendReport(connection, statusSupplier.get());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Takes the lines after {@code status}, so an exit never precedes the process's last line. */
  private void sendReport(Connection connection, AgentStatus status) throws InterruptedException {
    Report report = new Report(status, drainQueue(workerStatuses), drainQueue(checkerOutput));
    pendingReport = connection.sendRequest(report, AgentProtocols.IDLE_TIMEOUT);
    try {
      pendingReport.get();
    } catch (ExecutionException | CancellationException _) {
      report.workerStatuses().reversed().forEach(workerStatuses::addFirst);
      report.checkerOutput().reversed().forEach(checkerOutput::addFirst);
    }
  }

  private static <T> List<T> drainQueue(BlockingDeque<T> queue) {
    List<T> elements = new ArrayList<>();
    queue.drainTo(elements);
    return elements;
  }

  void stop() {
    stopped = true;
    requestReport();
  }
}
