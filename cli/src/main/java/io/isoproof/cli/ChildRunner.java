package io.isoproof.cli;

import io.isoproof.agent.os.Commands;
import io.isoproof.campaign.run.RunRequest;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.campaign.run.Runner;
import io.isoproof.coordinator.launch.RunRetention;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Executes each run, and its heal and fetch, as a child process. Thread-safe. */
final class ChildRunner implements Runner {
  /** For a child that has not written its run's manifest. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final @Nullable Duration runTimeout;
  private final Set<Process> activeRuns = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  /** {@code runTimeout} is null to derive it from each test's timeouts. */
  ChildRunner(@Nullable Duration runTimeout) {
    this.runTimeout = runTimeout;
  }

  /** Executes {@code action}. A signal stops the runs, and the exit code is still its result. */
  int executeUntilSignal(RunLauncher.Action action) throws IOException, InterruptedException {
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!exitCode.isDone()) {
                    System.err.println("Stopping: the current runs heal and check their histories");
                    stopRuns();
                    Runtime.getRuntime().halt(ExitCode.addOffset(exitCode.join()));
                  }
                }));
    try {
      exitCode.complete(action.execute());
    } finally {
      exitCode.complete(ExitCode.INTERNAL_ERROR);
    }
    return exitCode.join();
  }

  @Override
  public RunResult executeRun(RunRequest request) throws IOException, InterruptedException {
    RunFiles files = new RunFiles(request.directory());
    ChildProcesses children = new ChildProcesses(files);
    List<String> arguments = createArguments("run", request.overrides());
    arguments.addAll(List.of("--seed=" + request.seed(), "--directory=" + files.directory()));
    if (!request.label().isEmpty()) {
      arguments.add("--label=" + request.label());
    }
    arguments.addAll(List.of("--", request.testFile().toString()));
    Duration timeout = runTimeout == null ? RunRequest.computeTimeout(request.test()) : runTimeout;
    long startNanos = System.nanoTime();
    OptionalInt exitCode = children.executeCommand(arguments, timeout, this::addRun);
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    RunResult result = completeRun(files, children, request.overrides());
    String logHint = "Read " + children.resolveLog().getFileName() + ".";
    return exitCode.isEmpty()
        ? applyTimeout(result, elapsedSeconds, logHint)
        : applyExitCode(result, exitCode.getAsInt(), logHint);
  }

  /** A run that had to be killed does not pass, whatever its heal has found. */
  static RunResult applyTimeout(RunResult result, long elapsedSeconds, String logHint) {
    String reason =
        "The run hung or exceeded its timeout, and was killed after %d s. %s"
            .formatted(elapsedSeconds, logHint);
    return result.passes()
        ? result.addProblem(RunOutcome.Kind.UNKNOWN, reason)
        : result.addWarning(reason);
  }

  /** A heal may give a run the verdict that it lacked, but does not withdraw a finding. */
  static RunResult applyExitCode(RunResult result, int exitCode, String logHint) {
    String reason = "The run ended with exit code %d. %s".formatted(exitCode, logHint);
    return switch (exitCode) {
      case ExitCode.VALID -> result;
      case ExitCode.UNKNOWN -> result.passes() ? result.addWarning(reason) : result;
      case ExitCode.INVALID -> result.addProblem(RunOutcome.Kind.INVALID, reason);
      case ExitCode.STUCK_FAULT -> result.addProblem(RunOutcome.Kind.STUCK_FAULT, reason);
      case ExitCode.UNHEALTHY -> result.addProblem(RunOutcome.Kind.UNHEALTHY, reason);
      case ExitCode.BAD_INPUT ->
          result.measurements() == null && result.kind() == RunOutcome.Kind.UNKNOWN
              ? RunResult.createMissing(RunOutcome.Kind.BAD_INPUT, reason)
              : result.addProblem(RunOutcome.Kind.BAD_INPUT, reason);
      default ->
          result.addWarning(
              "The run's process failed with exit code %d. %s".formatted(exitCode, logHint));
    };
  }

  @Override
  public RunResult recoverRun(Path directory, Map<String, String> overrides)
      throws IOException, InterruptedException {
    RunFiles files = new RunFiles(directory);
    ChildProcesses children = new ChildProcesses(files);
    children.awaitOrphans(runTimeout == null ? computeTimeout(files) : runTimeout);
    return completeRun(files, children, overrides);
  }

  @Override
  public void stopRuns() {
    stopped = true;
    activeRuns.forEach(Commands::closeInput);
  }

  @Override
  public boolean isStopped() {
    return stopped;
  }

  @Override
  public boolean deleteRun(Path directory) throws IOException {
    RunFiles files = new RunFiles(directory);
    if (files.hasManifest()
        && (files.isActive() || RunRetention.needsHeal(files) || lacksVerdict(files))) {
      return false;
    }
    DurableFiles.deleteRecursively(directory);
    Files.deleteIfExists(new ChildProcesses(files).resolveLog());
    return true;
  }

  @Override
  public String describeProgress(Path directory) {
    try {
      return new RunFiles(directory).readStatus().map(RunStatus::formatProgress).orElse("starting");
    } catch (IOException e) {
      return "cannot read the status: " + e;
    }
  }

  private void addRun(Process process) {
    activeRuns.removeIf(other -> !other.isAlive());
    activeRuns.add(process);
    if (stopped) {
      Commands.closeInput(process);
    }
  }

  /** Heals a run that needs it, and fetches a fleet's history unless the run passes. */
  private static RunResult completeRun(
      RunFiles files, ChildProcesses children, Map<String, String> overrides)
      throws IOException, InterruptedException {
    if (!files.hasManifest()) {
      children.killSurvivors();
      return RunResult.readEndedRun(files.directory());
    }
    boolean isHealed = true;
    if (RunRetention.needsHeal(files) || files.needsHeal()) {
      isHealed = healRun(files, children, overrides);
    }
    children.killSurvivors();
    RunResult result = RunResult.readEndedRun(files.directory());
    if (files.readManifest().usesFleet() && files.hasStartedWorkload() && !result.passes()) {
      executeCommand(files, children, List.of("fetch", files.directory().toString()));
    }
    String problem = "A fault may remain. Run 'isoproof heal' on this run.";
    return isHealed
        ? result
        : result.addWarning(problem).addProblem(RunOutcome.Kind.STUCK_FAULT, problem);
  }

  /** Returns whether no fault remains. If the run cannot be finished, it is only cleaned up. */
  private static boolean healRun(
      RunFiles files, ChildProcesses children, Map<String, String> overrides)
      throws IOException, InterruptedException {
    Map<String, String> localOptions = new LinkedHashMap<>(overrides);
    localOptions.keySet().removeIf(key -> !key.matches(HealCommand.LOCAL_OPTION_KEY));
    List<String> arguments = createArguments("heal", localOptions);
    arguments.add(files.directory().toString());
    int exitCode =
        lacksVerdict(files) ? executeCommand(files, children, arguments) : ExitCode.INTERNAL_ERROR;
    if (exitCode != 0 && exitCode != ExitCode.STUCK_FAULT) {
      arguments.add("--clean-up-only");
      exitCode = executeCommand(files, children, arguments);
    }
    return exitCode == 0;
  }

  private static boolean lacksVerdict(RunFiles files) throws IOException {
    return files.hasStartedWorkload() && files.needsHeal();
  }

  private static int executeCommand(RunFiles files, ChildProcesses children, List<String> arguments)
      throws IOException, InterruptedException {
    return children
        .executeCommand(arguments, computeTimeout(files), _ -> {})
        .orElse(ExitCode.INTERNAL_ERROR);
  }

  private static Duration computeTimeout(RunFiles files) throws IOException {
    if (!files.hasManifest()) {
      return START_TIMEOUT;
    }
    RunManifest manifest = files.readManifest();
    return RunRequest.computeTimeout(
        new TestFile(manifest.configuration(), manifest.localSettings()));
  }

  private static List<String> createArguments(String commandName, Map<String, String> overrides) {
    List<String> arguments = new ArrayList<>(List.of(commandName));
    overrides.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    return arguments;
  }
}
