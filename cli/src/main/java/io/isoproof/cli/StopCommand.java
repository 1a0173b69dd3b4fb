package io.isoproof.cli;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "stop",
    description = "Ends a run's workload. The run then heals, sweeps, seals and checks as usual.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof stop",
      "  isoproof stop --coordinator ci:7000 --credentials /etc/isoproof/credentials"
    })
final class StopCommand implements Callable<Integer> {
  @Mixin RunSelection run = new RunSelection();

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(run.directory, this::stopRun);
  }

  private int stopRun() throws IOException, InterruptedException {
    if (run.queryCoordinator(new StatusRequest.StopRun()).isEmpty()) {
      RunFiles files = RunFiles.openRunToStop(run.directory).requireWholeRun();
      boolean isForwarded = forwardStop(files);
      files.requestStop(); // A standby relays this stop, or applies it after its takeover.
      if (!isForwarded && !files.isStarting() && !files.isActive()) {
        System.out.println("The run in " + files.directory() + " is not active.");
        return 0;
      }
    }
    System.out.println(
        "Stop requested. 'isoproof status' shows the progress, and then the verdict.");
    return 0;
  }

  /** Returns whether the coordinators of an unfinished fleet run have accepted the stop. */
  private static boolean forwardStop(RunFiles files) throws InterruptedException {
    try {
      RunManifest manifest = files.readManifest();
      if (!manifest.usesFleet() || manifest.placement() == null || !files.needsHeal()) {
        return false;
      }
      try (Transport transport = manifest.openTransport(files.directory())) {
        return new FleetStop(files, transport).stopWorkload();
      }
    } catch (IOException | ConfigurationException e) {
      System.err.println(
          "isoproof: warning: cannot ask the fleet's coordinators: "
              + ErrorMessages.describeError(e));
      return false;
    }
  }
}
