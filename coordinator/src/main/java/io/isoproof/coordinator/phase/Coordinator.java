package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.FencedException;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.run.config.ConfigurationException;
import java.io.IOException;

/** The coordinator process, which is active or a standby until the run has an outcome. */
public final class Coordinator {
  private Coordinator() {}

  /**
   * Starts or resumes the run of {@code host}. The last status printed holds the outcome.
   *
   * @throws ConfigurationException if the run cannot be placed
   */
  public static void coordinateRun(CoordinatorHost host) throws IOException {
    boolean wasFenced = false;
    while (true) {
      Standby standby = new Standby(host, wasFenced);
      if (!standby.awaitTakeover()) {
        return;
      }
      try {
        new ActiveCoordinator(host, standby.hasSeenCoordinator(), wasFenced).finishRun();
        return;
      } catch (FencedException e) {
        host.printMessage("another coordinator has taken over: " + e.getMessage());
        wasFenced = true;
      } catch (RunEndAdoption.RunEndedException e) {
        new RunEndAdoption(host, e.getEnd()).adoptOutcome();
        return;
      }
    }
  }
}
