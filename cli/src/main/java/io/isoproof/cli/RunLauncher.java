package io.isoproof.cli;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.campaign.CampaignDirectory;
import io.isoproof.coordinator.launch.RunRetention;
import io.isoproof.coordinator.launch.RunSupervisor;
import io.isoproof.coordinator.launch.SupervisorProcess;
import io.isoproof.coordinator.status.MetricsEndpoint;
import io.isoproof.report.html.RunIndex;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.StatusBackup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the commands that act on a run directory share. */
final class RunLauncher {
  private static final int MAX_SUPERVISOR_START_COUNT = 100;

  private RunLauncher() {}

  /** A command's body, which returns the exit code. */
  interface Action {
    int execute() throws IOException, InterruptedException;
  }

  /**
   * Runs {@code action}, and reports mistakes in the set-up or in {@code directory} as bad input.
   */
  static int translateErrors(@Nullable Path directory, Action action) throws InterruptedException {
    try {
      return action.execute();
    } catch (ConfigurationException e) {
      throw new BadInputException(e);
    } catch (IOException e) {
      throw FileErrors.createBadInput(requireNonNullElse(directory, RunFiles.DEFAULT_PARENT), e);
    }
  }

  /**
   * Runs or resumes a run to its end. SIGINT and SIGTERM end only the workload: this process still
   * exits with the verdict's code.
   */
  static int launchRun(RunFiles files, Map<String, String> localOptions)
      throws IOException, InterruptedException {
    RunManifest manifest = files.readManifest();
    int metricsPort = manifest.localSettings().metricsPort();
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!exitCode.isDone()) {
                    System.err.println(
                        "Stopping: healing all faults, then checking the history so far");
                    requestEnd(files, true);
                    Runtime.getRuntime().halt(ExitCode.addOffset(exitCode.join()));
                  }
                }));
    // A lost terminal is no request of the user, so the run is judged on its whole plan.
    HangupSignal.setHandler(() -> requestEnd(files, false));
    int result = ExitCode.INTERNAL_ERROR;
    // Metrics are served from here, because a private namespace's loopback is unreachable.
    try (var _ = metricsPort == 0 ? null : new MetricsEndpoint(metricsPort, files)) {
      List<String> namespacePrefix = createNamespacePrefix(manifest);
      result =
          ExitCode.accountForOutputError(
              namespacePrefix.isEmpty()
                  ? superviseRun(files, localOptions)
                  : superviseInNamespace(files, namespacePrefix, localOptions));
      // A fleet's checker writes the report on its own machine, which has no index.
      if (applyRetention(files) || manifest.usesFleet()) {
        refreshIndex(files);
      }
    } finally {
      if (result != ExitCode.VALID) {
        OutputDirectories.recordExitCode(files.directory(), result);
      }
      exitCode.complete(result);
    }
    return exitCode.join();
  }

  /** Returns whether it may have deleted runs. The run has its outcome, so a failure is printed. */
  private static boolean applyRetention(RunFiles files) {
    if (CampaignDirectory.holdsCampaign(files.directory().resolve(".."))) {
      return false; // The campaign deletes passing runs first.
    }
    try {
      return new RunRetention(files, System.err::println).deleteExpiredRuns();
    } catch (IOException | UncheckedIOException e) {
      System.err.println("isoproof: warning: cannot apply keep-runs: " + e);
      return true;
    }
  }

  private static void refreshIndex(RunFiles files) {
    try {
      RunIndex.refreshParentIndex(files.directory());
    } catch (IOException | UncheckedIOException e) {
      System.err.println("isoproof: warning: cannot update the index of runs: " + e);
    }
  }

  /** Returns the command prefix for a private network, or an empty list if the run has none. */
  private static List<String> createNamespacePrefix(RunManifest manifest) {
    try {
      return manifest.usesFleet()
              || manifest.localSettings().hostNetwork()
              || !manifest.configuration().database().managesNodes()
              || PrivateNamespace.isEntered()
          ? List.of()
          : PrivateNamespace.createCommandPrefix();
    } catch (IOException e) {
      System.err.println("isoproof: warning: " + ErrorMessages.describeError(e));
      return List.of();
    }
  }

  private static int superviseInNamespace(
      RunFiles files, List<String> prefix, Map<String, String> localOptions)
      throws IOException, InterruptedException {
    List<String> command =
        JavaCommand.createCommand(
            JvmRole.SUPERVISOR.listOptions(ExitCode.OFFSET_OPTION),
            List.of("coordinator", files.directory().toString()));
    Optional<RunOutcome> earlierOutcome = files.readOutcome();
    for (int startCount = 0; startCount < MAX_SUPERVISOR_START_COUNT; startCount++) {
      OptionalInt exitCode = SupervisorProcess.runIncarnation(files, prefix, command, localOptions);
      if (exitCode.isPresent()) {
        return ExitCode.removeOffset(exitCode.getAsInt());
      }
      Optional<RunOutcome> outcome = files.readOutcome();
      if (outcome.isPresent() && !outcome.equals(earlierOutcome)) {
        return printOutcome(outcome.get());
      }
      System.err.println("isoproof: the supervisor was killed or hung; restarting it");
    }
    throw new IllegalStateException(
        "The supervisor died %d times. Run 'isoproof heal %s'."
            .formatted(MAX_SUPERVISOR_START_COUNT, files.directory()));
  }

  static int superviseRun(RunFiles files, Map<String, String> localOptions)
      throws IOException, InterruptedException {
    StatusBackup backup = StatusBackup.createBackup(files);
    RunOutcome attemptOutcome = new RunSupervisor(files, localOptions).superviseRun();
    RunOutcome outcome = backup.restoreAfterFailure(attemptOutcome);
    if (!outcome.equals(attemptOutcome)) {
      System.err.println(
          "isoproof: warning: the earlier verdict stays, because this attempt has none: "
              + attemptOutcome.formatReason());
    }
    return printOutcome(outcome);
  }

  /** Prints the outcome, and returns its exit code. */
  static int printOutcome(RunOutcome outcome) {
    if (outcome.kind() == RunOutcome.Kind.BAD_INPUT) {
      System.err.println("isoproof: " + outcome.summary());
    } else {
      System.out.println(outcome.summary().stripTrailing());
    }
    return outcome.computeExitCode();
  }

  static void requestEnd(RunFiles files, boolean byUser) {
    try {
      if (byUser) {
        files.requestStopOrStandbyExit();
      } else {
        files.requestFinish();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
