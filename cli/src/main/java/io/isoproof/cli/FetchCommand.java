package io.isoproof.cli;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.launch.FleetMaintenance;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fetch",
    description =
        "Copies a fleet run's history from the recorders' machines into its run directory. Run it on the coordinator's machine, between runs.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof fetch",
      "  isoproof fetch --all runs/20270108T020000.000Z",
      "  isoproof fetch runs/20270108T020000.000Z/cells/cell2"
    })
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
    RunFiles wholeRun = files.findWholeRun();
    if (wholeRun.readManifest().usesFleet()) {
      wholeRun.requireInactive();
      try (FleetMaintenance fleet = new FleetMaintenance(wholeRun)) {
        fleet.locateCellRecorders();
        if (files.readManifest().listCells().isEmpty()) {
          fleet.fetchHistory(files, allCopies);
        } else {
          fetchCells(fleet, files);
        }
      }
    }
    System.out.println("The history is in " + files.directory());
    return 0;
  }

  /** Fetches every cell that it can, and then reports the others. */
  private void fetchCells(FleetMaintenance fleet, RunFiles files) throws IOException {
    List<String> failures = new ArrayList<>();
    for (Cell cell : files.readManifest().listCells()) {
      System.err.println("fetching " + cell.name());
      try {
        fleet.fetchHistory(files.resolveCell(cell), allCopies);
      } catch (ConfigurationException | IOException e) {
        failures.add(cell.name() + ": " + ErrorMessages.describeError(e));
      }
    }
    if (!failures.isEmpty()) {
      throw new ConfigurationException(String.join("\n", failures));
    }
  }
}
