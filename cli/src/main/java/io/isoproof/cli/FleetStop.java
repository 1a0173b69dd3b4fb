package io.isoproof.cli;

import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends a stop to whichever coordinators run the workload of a fleet run. Owned by one thread. */
final class FleetStop {
  /** Exceeds the time in which a standby takes over from a coordinator that is silent. */
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** A run or a cell, with the addresses at which it may have a coordinator. */
  private record Target(String name, String runId, List<String> addresses) {}

  private final RunFiles files;
  private final Transport transport;
  private final Target run;
  private final List<Target> pendingCells = new ArrayList<>();
  private final List<String> stoppedCellNames = new ArrayList<>();

  FleetStop(RunFiles files, Transport transport) throws IOException {
    this.files = files;
    this.transport = transport;
    RunManifest manifest = files.readManifest();
    run = new Target("the run", manifest.runId(), listAddresses(manifest));
    for (Cell cell : manifest.listCells()) {
      RunFiles cellFiles = files.resolveCell(cell);
      if (!cellFiles.hasFinalResult()) {
        List<String> addresses =
            cellFiles.hasManifest()
                ? listAddresses(cellFiles.readManifest())
                : cell.listCoordinatorAddresses();
        pendingCells.add(new Target(cell.name(), cell.runId(), addresses));
      }
    }
  }

  private static List<String> listAddresses(RunManifest manifest) {
    return Stream.concat(
            Stream.ofNullable(manifest.listenAddress()), manifest.listOtherCoordinators().stream())
        .toList();
  }

  /** Returns whether the active coordinator or root, or else any cell, has accepted the stop. */
  boolean stopWorkload() throws IOException, InterruptedException {
    if (stopRunOrCells()) {
      return true;
    }
    // An active process of this directory passes the stop on, and an outcome precludes a takeover.
    boolean isActive = files.isActive();
    if (!isActive && files.readOutcome().isEmpty() && hasPendingStandby()) {
      System.err.printf(
          "Waiting up to %d s for a standby to take over.%n", TAKEOVER_TIMEOUT.toSeconds());
      long deadlineNanos = System.nanoTime() + TAKEOVER_TIMEOUT.toNanos();
      while (hasPendingStandby() && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(RETRY_INTERVAL);
        if (stopRunOrCells()) {
          return true;
        }
      }
    }
    if (!stoppedCellNames.isEmpty()) {
      System.out.printf(
          "No root answers. Stopped %s. 'isoproof heal %s' ends and collects all cells.%n",
          String.join(", ", stoppedCellNames), files.directory());
    }
    if (!isActive && !listPendingTargets().isEmpty()) {
      System.err.printf(
          "isoproof: warning: no coordinator of %s answers. If its workload still runs, 'isoproof heal %s' ends it.%n",
          String.join(" or ", listPendingTargets().stream().map(Target::name).toList()),
          files.directory());
    }
    return !stoppedCellNames.isEmpty();
  }

  /** Returns those whose workload may still run. */
  private List<Target> listPendingTargets() {
    return pendingCells.isEmpty() && stoppedCellNames.isEmpty() ? List.of(run) : pendingCells;
  }

  private boolean hasPendingStandby() {
    return listPendingTargets().stream()
        .anyMatch(target -> target.addresses().size() > 1 || run.addresses().size() > 1);
  }

  /** Returns whether the run's coordinator has accepted the stop. If not, asks the cells'. */
  private boolean stopRunOrCells() {
    if (sendStop(run)) {
      return true;
    }
    List<Target> stoppedCells =
        pendingCells.stream()
            .gather(
                Gatherers.mapConcurrent(
                    Math.max(1, pendingCells.size()),
                    cell -> Optional.of(cell).filter(this::sendStop)))
            .flatMap(Optional::stream)
            .toList();
    pendingCells.removeAll(stoppedCells);
    stoppedCells.forEach(cell -> stoppedCellNames.add(cell.name()));
    return false;
  }

  /** The request names the run ID, because a later run may listen on the same addresses. */
  private boolean sendStop(Target target) {
    for (String address : target.addresses()) {
      try {
        new StatusClient(transport, address)
            .sendRequest(new StatusRequest.StopCell(target.runId(), true));
        return true;
      } catch (IOException _) {
        // No coordinator of this run is active at this address.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    return false;
  }
}
