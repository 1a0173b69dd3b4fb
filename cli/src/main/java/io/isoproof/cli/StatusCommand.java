package io.isoproof.cli;

import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description =
        "Shows a run's progress. For a run that has ended, shows its verdict and exits with its code.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof status",
      "  isoproof status --coordinator ci:7000 --credentials /etc/isoproof/credentials"
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin RunSelection run = new RunSelection();

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(run.directory, this::printStatus);
  }

  private int printStatus() throws IOException, InterruptedException {
    RunStatus status = run.queryCoordinator(new StatusRequest.GetRunStatus()).orElse(null);
    if (status == null) {
      RunFiles files = RunFiles.openRun(run.directory);
      if (!files.findWholeRun().isActive()) {
        return RunSelection.printEndedRun(files);
      }
      status = files.readStatus().orElse(RunStatus.createIdle(files.readManifest(), null));
    }
    System.out.print(status.formatDetails());
    return 0;
  }
}
