package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CellAssignment;
import io.isoproof.agent.service.AgentService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cell that an agent belongs to, if any. It is stored, so that a restarted agent finds its
 * cell's coordinators without the root. Thread-safe.
 */
final class CellMembership {
  private final AgentConfiguration configuration;
  private final AgentService service;
  private final BiConsumer<String, CellAssignment> dialer;
  private final Path file;
  private @Nullable CellAssignment cell;
  private List<Thread> dialThreads = List.of();
  private boolean closed;

  /** {@code dialer} keeps a connection to an address of a cell until it is interrupted. */
  CellMembership(
      AgentConfiguration configuration,
      AgentService service,
      BiConsumer<String, CellAssignment> dialer) {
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
        new CellCoordinator(configuration, start.runId()).startProcess(start);
        yield null;
      }
      case AgentRequest.GetCoordinatorState get ->
          new CellCoordinator(configuration, get.runId()).readState(get, isMember(get.runId()));
      case AgentRequest.EndCellRun(String runId) -> {
        new CellCoordinator(configuration, runId).killProcess();
        yield service.stopRun(runId);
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

  private void dialCell(CellAssignment assignment) {
    cell = assignment;
    dialThreads =
        assignment.coordinators().stream()
            .map(address -> Thread.startVirtualThread(() -> dialer.accept(address, assignment)))
            .toList();
  }

  private void leaveCell() throws IOException {
    if (cell != null) {
      new CellCoordinator(configuration, cell.runId()).killProcess();
      Files.deleteIfExists(file);
      dialThreads.forEach(Thread::interrupt);
      cell = null;
    }
  }

  /** Kills the cell's coordinator on this machine, so that its standby takes over. */
  synchronized void close() throws IOException {
    closed = true;
    if (cell != null) {
      new CellCoordinator(configuration, cell.runId()).killProcess();
    }
  }
}
