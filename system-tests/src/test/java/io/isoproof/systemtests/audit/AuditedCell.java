package io.isoproof.systemtests.audit;

import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/**
 * One cell of an {@link AuditedFleet}, with a {@link FaultObserver}. Owned by the test's thread.
 */
final class AuditedCell {
  private final AuditedFleet fleet;
  private final Cell cell;
  private final RecorderDisks disks;
  private final SharedFiles sharedFiles;
  private final FailureInjector injector;
  private final FaultObserver observer;

  AuditedCell(AuditedFleet fleet, Cell cell, long seed) throws Exception {
    this.fleet = fleet;
    this.cell = cell;
    List<Machine> machines = cell.agents().stream().map(fleet::getMachine).toList();
    RunProcesses processes =
        new RunProcesses(machines.stream().map(Machine::getDirectory).toList());
    disks =
        new RecorderDisks(
            fleet.getDirectory(),
            name ->
                resolveRunDirectory(
                    cell.placement()
                        .recorders()
                        .get(Integer.parseInt(name.substring(1)) - 1)
                        .agent()),
            AuditedFleet.AGENTS_PER_CELL);
    sharedFiles = new SharedFiles(SharedFiles.resolveDirectory(fleet.getDirectory()), cell.runId());
    injector = new FailureInjector(processes, disks, new Random(seed + cell.firstClusterIndex()));
    IsoproofProcess.waitUntil(
        "the nodes have started",
        () -> processes.findNodes().size() == AuditedFleet.AGENTS_PER_CELL);
    observer =
        new FaultObserver(
            processes,
            disks,
            sharedFiles,
            machines.stream().map(Machine::getNamespaceOwner).toList());
  }

  FailureInjector getInjector() {
    return injector;
  }

  RecorderDisks getDisks() {
    return disks;
  }

  /**
   * Returns the name of the agent that has the cell's first coordinator, or its standby for {@code
   * index} 1.
   */
  String getCoordinatorAgent(int index) {
    return cell.coordinators().get(index).agent();
  }

  /** Waits until the status that {@code root} has of this cell satisfies {@code condition}. */
  void awaitStatus(TestRun root, String description, Predicate<RunStatus> condition)
      throws Exception {
    RunFiles files = resolveFiles(root);
    IsoproofProcess.waitUntil(
        cell.name() + ": " + description, () -> files.readStatus().filter(condition).isPresent());
  }

  void awaitRecovery(TestRun root) throws Exception {
    awaitStatus(
        root,
        "all recorders are active and transactions commit",
        AuditedRun.createRecoveryCondition());
  }

  /**
   * Disconnects the machine of {@code agent}, kills its processes, and erases its recorder's disk.
   */
  void destroyMachine(String agent) throws Exception {
    System.out.printf("%s destroying %s of %s%n", Instant.now(), agent, cell.name());
    Machine machine = fleet.getMachine(agent);
    fleet.setLink(agent, false);
    observer.ignoreNodes(
        cell.placement().nodes().stream()
            .filter(node -> node.agent().equals(agent))
            .map(Placement.Location::name)
            .toList());
    machine.killProcesses();
    for (String name : disks.listNames()) {
      if (disks.resolveDirectory(name).startsWith(machine.getDirectory())) {
        disks.replaceDisk(name, disks.createEmptyDisk());
      }
    }
  }

  void restartMachine(String agent) throws Exception {
    System.out.printf("%s restarting %s of %s%n", Instant.now(), agent, cell.name());
    fleet.setLink(agent, true);
    fleet.startAgent(agent);
  }

  /**
   * Collects the evidence from {@code root}'s directory, into which the history has been fetched.
   */
  Evidence collectEvidence(TestRun root) throws Exception {
    Path runDirectory = resolveFiles(root).directory();
    List<HistoryEntry> entries = HistoryEntry.readEntries(runDirectory);
    // A fetch ends with the first whole copy.
    for (String name : disks.listNames()) {
      Path copy = runDirectory.resolve("recorders").resolve(name);
      if (!Files.exists(copy)) {
        Directories.copyFiles(disks.resolveDirectory(name), copy);
      }
    }
    return new Evidence(
        runDirectory,
        disks.listNames(),
        observer.stopObserving(),
        ClientJournal.readCalls(sharedFiles.listFiles()),
        entries);
  }

  RunFiles resolveFiles(TestRun root) {
    return new RunFiles(root.getDirectory()).resolveCell(cell);
  }

  private Path resolveRunDirectory(String agent) {
    return fleet.getMachine(agent).getDirectory().resolve(cell.runId());
  }
}
