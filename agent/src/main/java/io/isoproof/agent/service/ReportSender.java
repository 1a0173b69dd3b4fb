package io.isoproof.agent.service;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorRequest.Report;
import io.isoproof.agent.protocol.Role;
import io.isoproof.history.Texts;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a run's status and process output to its current coordinator. At most one report is in
 * flight, and no call blocks. Thread-safe.
 */
final class ReportSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportSender.class);
  private static final int MAX_QUEUED_LINE_COUNT = 10_000;
  private static final int MAX_LOGGED_LINE_LENGTH = 1_000;

  private final BlockingDeque<WorkerStatus> workerStatuses = new LinkedBlockingDeque<>();
  private final BlockingDeque<JsonNode> checkerOutput = new LinkedBlockingDeque<>();
  private final Map<Integer, WorkerStatus> lastStatusByStream = new ConcurrentHashMap<>();
  private final AgentHost host;
  private final Supplier<AgentStatus> statusSupplier;
  private volatile int intervalSeconds = 1;
  private @Nullable CoordinatorLink coordinator;

  /** Completes when the report in flight is answered, fails or is abandoned. */
  private @Nullable CompletableFuture<Boolean> pendingDelivery;

  private long nextReportMillis;
  private boolean stopped;

  ReportSender(AgentHost host, Supplier<AgentStatus> statusSupplier) {
    this.host = host;
    this.statusSupplier = statusSupplier;
  }

  /** Redirects reports at once, even if the previous coordinator has not answered the last one. */
  synchronized void setCoordinator(CoordinatorLink link, int newIntervalSeconds) {
    intervalSeconds = newIntervalSeconds;
    if (!link.equals(coordinator)) {
      coordinator = link;
      if (pendingDelivery != null) {
        pendingDelivery.complete(false);
      }
    }
    requestReport();
  }

  synchronized boolean hasCoordinator() {
    return coordinator != null && coordinator.isOpen();
  }

  /** Returns whether reports go to {@code link}. */
  synchronized boolean isCoordinator(CoordinatorLink link) {
    return link.equals(coordinator);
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
      LOGGER.warn(
          "Ignoring a line of {} output that is not the expected JSON: {}",
          role,
          Texts.truncateText(line, MAX_LOGGED_LINE_LENGTH));
    }
  }

  /** Under a longer interval, a status that only updates counts waits for the next report. */
  private void queueWorkerStatus(WorkerStatus status) {
    appendBounded(workerStatuses, status);
    WorkerStatus previous = lastStatusByStream.put(status.streamId(), status);
    if (intervalSeconds == 1
        || previous == null
        || previous.phase() != status.phase()
        || !Objects.equals(previous.lastResult(), status.lastResult())) {
      requestReport();
    }
  }

  private static <T> void appendBounded(BlockingDeque<T> queue, T element) {
    queue.addLast(element);
    if (queue.size() > MAX_QUEUED_LINE_COUNT) {
      queue.pollFirst();
    }
  }

  synchronized void requestReport() {
    nextReportMillis = host.getClockMillis();
    sendDueReport();
  }

  /** Starts a report if one was requested or the interval has passed. Call it periodically. */
  synchronized void sendDueReport() {
    CoordinatorLink link = coordinator;
    long nowMillis = host.getClockMillis();
    if (!stopped
        && pendingDelivery == null
        && nowMillis >= nextReportMillis
        && link != null
        && link.isOpen()) {
      nextReportMillis = nowMillis + TimeUnit.SECONDS.toMillis(intervalSeconds);
      CompletableFuture<Boolean> delivery = new CompletableFuture<>();
      pendingDelivery = delivery;
      host.executeTask(() -> sendReport(link, delivery));
    }
  }

  /** Takes the lines after the status, so an exit never precedes the process's last line. */
  private void sendReport(CoordinatorLink link, CompletableFuture<Boolean> delivery) {
    List<WorkerStatus> sentStatuses = new ArrayList<>();
    List<JsonNode> sentOutput = new ArrayList<>();
    try {
      AgentStatus status = statusSupplier.get();
      workerStatuses.drainTo(sentStatuses);
      checkerOutput.drainTo(sentOutput);
      var _ =
          link.sendReport(new Report(status, sentStatuses, sentOutput, host.getClockMillis()))
              .whenComplete((_, error) -> delivery.complete(error == null));
    } catch (RuntimeException e) {
      LOGGER.error("Cannot create a report", e);
      delivery.complete(false);
    }
    var _ =
        delivery.thenAccept(
            delivered -> {
              if (!delivered) {
                sentStatuses.reversed().forEach(workerStatuses::addFirst);
                sentOutput.reversed().forEach(checkerOutput::addFirst);
              }
              finishReport();
            });
  }

  private synchronized void finishReport() {
    pendingDelivery = null;
    sendDueReport();
  }

  /** Sends the status of a run that has ended, whatever report is in flight. */
  synchronized CompletableFuture<Void> sendFinalReport() {
    return coordinator == null
        ? CompletableFuture.completedFuture(null)
        : coordinator.sendReport(
            new Report(statusSupplier.get(), List.of(), List.of(), host.getClockMillis()));
  }

  synchronized void stopReports() {
    stopped = true;
  }
}
