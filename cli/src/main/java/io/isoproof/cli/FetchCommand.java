package io.isoproof.cli;

import io.isoproof.coordinator.launch.FleetMaintenance;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fetch",
    description =
        "Copies a fleet run's history from the recorders' machines into its run directory. Run it on the coordinator's machine, between runs.",
    footerHeading = "%nExamples:%n",
    footer = {"  isoproof fetch", "  isoproof fetch --all runs/20270108T020000.000Z"})
final class FetchCommand implements Callable<Integer> {
  @Mixin RunDirectoryParameter run = new RunDirectoryParameter();

  @Option(
      names = "--all",
      description = "Copies every recorder's files, even if one copy is whole.")
  boolean allCopies;

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(run.directory, this::fetchHistory);
  }

  private int fetchHistory() throws IOException {
    RunFiles files = RunFiles.openStartedRun(run.directory);
    if (files.readManifest().usesFleet()) {
      files.requireInactive();
      try (FleetMaintenance fleet = new FleetMaintenance(files)) {
        fleet.fetchHistory(files, allCopies);
      }
    }
    System.out.println("The history is in " + files.directory());
    return 0;
  }
}
