package io.isoproof.cli;

import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.state.RunFiles;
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
      RunFiles files = RunFiles.openRun(run.directory).requireWholeRun();
      files.requestStop();
      if (!files.isActive()) {
        System.out.println("The run in " + files.directory() + " is not active.");
        return 0;
      }
    }
    System.out.println(
        "Stop requested. 'isoproof status' shows the progress, and then the verdict.");
    return 0;
  }
}
