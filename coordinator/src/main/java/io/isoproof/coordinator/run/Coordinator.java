package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.FencedException;
import io.isoproof.coordinator.status.CoordinatorOutput;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Transport;
import java.io.IOException;

/** The coordinator process, which is active or a standby until the run has an outcome. */
public final class Coordinator {
  private Coordinator() {}

  /** Starts or resumes the run in {@code files}. The last status printed holds the outcome. */
  public static void coordinateRun(RunFiles files, String listenAddress)
      throws IOException, InterruptedException {
    try (Transport transport = files.readManifest().openTransport()) {
      for (boolean fenced = false; ; fenced = true) {
        Standby standby = new Standby(files, files.readManifest(), transport);
        if (!standby.awaitTakeover(fenced)) {
          return;
        }
        try {
          new ActiveCoordinator(files, files.readManifest(), CoordinatorOutput::printMessage)
              .finishRun(transport, listenAddress, standby.hasSeenCoordinator());
          return;
        } catch (FencedException e) {
          CoordinatorOutput.printMessage("another coordinator has taken over: " + e.getMessage());
        }
      }
    } catch (ConfigurationException e) {
      CoordinatorOutput.printStatus(
          RunStatus.createIdle(files.readManifest(), RunOutcome.createBadInput(e)));
    }
  }
}
