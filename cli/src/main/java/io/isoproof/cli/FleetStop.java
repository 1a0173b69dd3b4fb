package io.isoproof.cli;

import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends a stop to whichever coordinators run the workload of a fleet run. */
record FleetStop(RunManifest manifest, Transport transport) {
  /** Returns whether the active coordinator or root has accepted the stop. */
  boolean stopCoordinator() {
    return sendStop(
        manifest.runId(),
        Stream.concat(
                Stream.ofNullable(manifest.listenAddress()),
                manifest.listOtherCoordinators().stream())
            .toList());
  }

  /** Takes the place of a root that is gone. Returns the names of the cells that have accepted. */
  List<String> stopCells() {
    return manifest.listCells().stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, manifest.listCells().size()),
                cell ->
                    Optional.of(cell.name())
                        .filter(_ -> sendStop(cell.runId(), cell.listCoordinatorAddresses()))))
        .flatMap(Optional::stream)
        .toList();
  }

  /** The request names {@code runId}, because a later run may listen on the same addresses. */
  private boolean sendStop(String runId, List<String> addresses) {
    for (String address : addresses) {
      try {
        new StatusClient(transport, address).sendRequest(new StatusRequest.StopCell(runId, true));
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
