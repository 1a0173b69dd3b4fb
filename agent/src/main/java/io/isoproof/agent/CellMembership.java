package io.isoproof.agent;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CellAssignment;
import io.isoproof.agent.service.AgentService;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cell that an agent belongs to, if any. It is stored, so that a restarted agent finds its
 * cell's coordinators without the root. Thread-safe.
 */
final class CellMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(CellMembership.class);

  private final AgentConfiguration configuration;
  private final AgentService service;
  private final BiConsumer<String, CellAssignment> dialer;
  private final Consumer<AgentRequest.RelayStop> stopRelay;
  private final Path file;
  private final Map<String, Thread> dialThreadsByAddress = new HashMap<>();
  private @Nullable CellCoordinator coordinator;
  private @Nullable CellAssignment cell;
  private boolean closed;

  /**
   * {@code dialer} keeps a connection to an address of a cell until it is interrupted, and {@code
   * stopRelay} sends a request on each of those connections.
   */
  CellMembership(
      AgentConfiguration configuration,
      AgentService service,
      BiConsumer<String, CellAssignment> dialer,
      Consumer<AgentRequest.RelayStop> stopRelay) {
    this.stopRelay = stopRelay;
    this.configuration = configuration;
    this.service = service;
    this.dialer = dialer;
    file = configuration.resolveStateDirectory().resolve("cell.json");
  }

  /** Dials the cell that an earlier incarnation belonged to, if any. */
  synchronized void recoverCell() throws IOException {
    if (Files.exists(file)) {
      dialCell(DurableFiles.readJson(file, CellAssignment.class));
    }
  }

  synchronized @Nullable Object handleRequest(AgentRequest.CellRequest<?> request)
      throws IOException {
    if (closed) {
      throw new IOException("Agent " + configuration.name() + " is shutting down");
    }
    return switch (request) {
      case AgentRequest.JoinCell(CellAssignment assignment) -> {
        joinCell(assignment);
        yield null;
      }
      case AgentRequest.StartCoordinator start -> {
        if (!isMember(start.runId())) {
          throw new IOException(
              "Agent " + configuration.name() + " does not belong to run " + start.runId());
        }
        getCoordinator(start.runId()).startProcess(start);
        yield null;
      }
      case AgentRequest.AddCoordinators(String runId, List<String> addresses) -> {
        if (isMember(runId)) {
          addCoordinators(requireNonNull(cell), addresses);
        }
        yield null;
      }
      case AgentRequest.RelayStop stop -> {
        stopRelay.accept(stop);
        yield null;
      }
      case AgentRequest.GetCoordinatorState get ->
          getCoordinator(get.runId()).readState(get, isMember(get.runId()));
      case AgentRequest.EndCellRun(String runId, var secrets) -> {
        getCoordinator(runId).killProcess();
        yield service.stopRun(runId, secrets);
      }
      case AgentRequest.LeaveCell(String runId) -> {
        if (isMember(runId)) {
          leaveCell();
        }
        yield null;
      }
    };
  }

  /** Leaves the cell, unless {@code runId} is its run. */
  synchronized void leaveOtherCell(String runId) throws IOException {
    if (!isMember(runId)) {
      leaveCell();
    }
  }

  private boolean isMember(String runId) {
    return cell != null && cell.runId().equals(runId);
  }

  private void joinCell(CellAssignment assignment) throws IOException {
    RunDirectory.checkName("runId", assignment.runId());
    if (!assignment.equals(cell)) {
      service.rejectAssignment(assignment.runId());
      leaveCell();
      DurableFiles.writeJson(file, assignment);
      dialCell(assignment);
    }
  }

  /** An agent with a full disk must serve the new coordinator too. */
  private void addCoordinators(CellAssignment current, List<String> addresses) {
    if (current.coordinators().containsAll(addresses)) {
      return;
    }
    CellAssignment extended =
        new CellAssignment(
            current.runId(),
            Stream.concat(current.coordinators().stream(), addresses.stream()).distinct().toList(),
            current.roles());
    dialCell(extended);
    try {
      DurableFiles.writeJson(file, extended);
    } catch (IOException e) {
      LOGGER.warn("Cannot store the coordinators {}: {}", addresses, e.toString());
    }
  }

  private void dialCell(CellAssignment assignment) {
    cell = assignment;
    for (String address : assignment.coordinators()) {
      dialThreadsByAddress.computeIfAbsent(
          address, _ -> Thread.startVirtualThread(() -> dialer.accept(address, assignment)));
    }
  }

  /** The object of the agent's own cell lasts, because it watches a heartbeat. */
  private CellCoordinator getCoordinator(String runId) {
    if (!isMember(runId)) {
      return new CellCoordinator(configuration, runId);
    }
    if (coordinator == null) {
      coordinator = new CellCoordinator(configuration, runId);
    }
    return coordinator;
  }

  private void leaveCell() throws IOException {
    if (cell != null) {
      getCoordinator(cell.runId()).killProcess();
      Files.deleteIfExists(file);
      dialThreadsByAddress.values().forEach(Thread::interrupt);
      dialThreadsByAddress.clear();
      coordinator = null;
      cell = null;
    }
  }

  /** Kills the cell's coordinator on this machine, so that its standby takes over. */
  synchronized void close() throws IOException {
    closed = true;
    if (cell != null) {
      getCoordinator(cell.runId()).killProcess();
    }
  }
}
