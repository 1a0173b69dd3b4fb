package io.isoproof.cli;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.LocalAgent;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.api.Plugins;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.cell.RootCoordinator;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.launch.FleetMaintenance;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "heal",
    description = {
      "Cleans up after a run whose processes died: heals its faults and stops what it left running. If the run has no verdict or could not be sealed, also finishes it with the final sweep, the seal and the check.",
      "Exits with 0 whatever the verdict, with 3 if a fault remains, and with 254 or 255 if finishing the run fails. 'isoproof status' exits with the verdict."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof heal",
      "  isoproof heal --clean-up-only runs/20270108T020000.000Z",
      "  isoproof heal /var/lib/isoproof"
    })
final class HealCommand implements Callable<Integer> {
  /** Matches the keys whose values can hold local options. */
  static final String LOCAL_OPTION_KEY = "database(\\.options(\\..+)?)?";

  /** The other timeouts are part of the test that the history records. */
  private static final String CHECK_TIMEOUT_KEY = "timeouts.check";

  @Parameters(
      arity = "0..1",
      paramLabel = "DIR",
      description =
          "A run directory, or the directory of a dead agent. Default: the active run under runs/, or else the latest that started.")
  @Nullable Path directory;

  @Option(
      names = "--clean-up-only",
      description = "Starts no process, so an unfinished run's history stays unsealed.")
  boolean cleanUpOnly;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Repeats a command or another local option that the run's command line set, or replaces timeouts.check.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(
        directory,
        () -> {
          boolean isAgentDirectory =
              directory != null
                  && !new RunFiles(directory).hasManifest()
                  && Files.isDirectory(directory.resolve("agents"));
          return isAgentDirectory
              ? reportProblems(cleanUpMachine(requireNonNull(directory), Map.of()))
              : healRun(RunFiles.openStartedRun(directory).requireWholeRun());
        });
  }

  private int healRun(RunFiles files) throws IOException, InterruptedException {
    files.requireInactive();
    if (directory == null) {
      System.err.println("healing the run in " + files.directory());
    }
    RunManifest manifest = files.readManifest();
    boolean finishesRun = !cleanUpOnly && manifest.placement() != null && files.needsHeal();
    if (finishesRun && manifest.listCells().isEmpty()) {
      requirePlugin(manifest);
    }
    if (!manifest.usesFleet()) {
      LocalAgent.killOrphanedAgent(files.directory());
    }
    Map<String, String> localOptions = restoreLocalOptions(manifest, finishesRun);
    warnOfIgnoredOverrides();
    if (finishesRun) {
      overrideCheckTimeout(files, manifest);
    }
    int finishExitCode = finishesRun ? finishRun(files, localOptions) : 0;
    List<String> problems =
        manifest.usesFleet()
            ? releaseAgents(files)
            : cleanUpMachine(files.directory(), addSecrets(localOptions, manifest));
    if (manifest.usesFleet() && problems.isEmpty()) {
      markHealed(files);
    }
    return Math.max(finishExitCode, reportProblems(problems));
  }

  private static void requirePlugin(RunManifest manifest) {
    try {
      Plugins.loadPlugin(
          manifest.configuration().database().plugin(),
          manifest.localSettings().pluginJars().stream().map(Path::of).toList());
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot finish the run without its plugin: " + ErrorMessages.describeError(e), e);
    }
  }

  private void warnOfIgnoredOverrides() {
    overrides.keySet().stream()
        .filter(key -> !key.equals(CHECK_TIMEOUT_KEY))
        .filter(key -> !key.matches(LOCAL_OPTION_KEY))
        .forEach(
            key ->
                System.err.printf(
                    "isoproof: warning: --set %s is ignored. 'heal' takes only local options and %s.%n",
                    key, CHECK_TIMEOUT_KEY));
  }

  /** The coordinators that resume the run, including those of cells, use the stored manifest. */
  private void overrideCheckTimeout(RunFiles files, RunManifest manifest) throws IOException {
    String text = overrides.get(CHECK_TIMEOUT_KEY);
    if (text != null) {
      Duration timeout = TestFileParser.parseCheckTimeout("--set", text);
      files.writeManifest(
          manifest.withConfiguration(manifest.configuration().withCheckTimeout(timeout)));
    }
  }

  /** Healing must succeed on a full disk too. */
  private static void markHealed(RunFiles files) {
    try {
      files.markHealed();
    } catch (IOException e) {
      System.err.println("isoproof: warning: cannot mark the run as healed for keep-runs: " + e);
    }
  }

  /** Command text is not stored with a run, so it is read from the test file again. */
  private Map<String, String> restoreLocalOptions(RunManifest manifest, boolean required) {
    TestFileParser parser = new TestFileParser();
    overrides.forEach((key, value) -> parser.addOverride("--set", key, value));
    try {
      String plugin = manifest.configuration().database().plugin();
      if (required && manifest.listCells().isEmpty()) {
        RootCoordinator.readSecrets(manifest); // Fails before a resumption would stop the nodes.
      }
      // The unchanged options still name the logs, and the secrets to redact in them.
      return required
          ? parser.restoreLocalOptions(plugin, manifest.localSettings())
          : parser.restoreLocalOptions(
              plugin,
              manifest.localSettings(),
              message ->
                  System.err.println("isoproof: warning: an option is not used: " + message));
    } catch (ConfigurationException e) {
      if (required) {
        throw new ConfigurationException(
            "cannot finish the run: "
                + ErrorMessages.describeError(e)
                + " To heal without finishing, add --clean-up-only.",
            e);
      }
      System.err.println(
          "isoproof: warning: services get a signal instead of their stop command: "
              + ErrorMessages.describeError(e));
      return Map.of();
    }
  }

  /** The clean-up needs all of the run's secrets to redact the nodes' logs. */
  private static Map<String, String> addSecrets(
      Map<String, String> localOptions, RunManifest manifest) {
    Map<String, String> options = new LinkedHashMap<>(localOptions);
    try {
      manifest
          .localSettings()
          .secrets()
          .forEach((name, source) -> options.put(name, source.readSecret()));
      return options;
    } catch (ConfigurationException e) {
      System.err.println(
          "isoproof: warning: node logs that are not redacted yet are deleted: "
              + ErrorMessages.describeError(e));
      return localOptions;
    }
  }

  /** Resumes a run that is not sealed. Returns 0 for every verdict, and else the error's code. */
  private static int finishRun(RunFiles files, Map<String, String> localOptions)
      throws IOException, InterruptedException {
    files.requestFinish();
    int exitCode = RunLauncher.launchRun(files, localOptions);
    if ((exitCode == ExitCode.UNKNOWN || exitCode == ExitCode.INVALID) && files.needsHeal()) {
      System.out.printf(
          "%sRun this command again when the run's machines and recorders are reachable. If the checker timed out, add --set %s=DURATION.%n",
          files.lacksSealedHistory() ? "The history is not sealed. " : "", CHECK_TIMEOUT_KEY);
    }
    return exitCode == ExitCode.BAD_INPUT || exitCode == ExitCode.INTERNAL_ERROR ? exitCode : 0;
  }

  private static int reportProblems(List<String> problems) {
    System.out.println(problems.isEmpty() ? "No fault remains." : String.join("\n", problems));
    return problems.isEmpty() ? 0 : ExitCode.STUCK_FAULT;
  }

  private static List<String> releaseAgents(RunFiles files)
      throws IOException, InterruptedException {
    try (FleetMaintenance fleet = new FleetMaintenance(files)) {
      return fleet.releaseAgents();
    }
  }

  private static List<String> cleanUpMachine(Path directory, Map<String, String> localOptions)
      throws IOException {
    List<FaultStatus> faults = AgentCleanup.cleanUp(directory, localOptions);
    faults.stream()
        .filter(fault -> fault.state() == FaultStatus.State.HEALED)
        .forEach(
            fault -> System.err.println("fault " + fault.faultId() + " healed: " + fault.detail()));
    return Fleet.describeStuckFaults("this machine", faults);
  }
}
