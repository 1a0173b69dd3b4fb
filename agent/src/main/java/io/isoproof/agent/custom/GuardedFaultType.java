package io.isoproof.agent.custom;

import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Runs code that may hang, throw, print secrets or leave processes. No step of a fault outlives its
 * undo: one that cannot be ended makes the fault stuck. Thread-safe.
 *
 * <p>A fault's state directory exists from before its application until it is undone, and its path
 * in a process's environment marks that process as the fault's.
 */
final class GuardedFaultType implements NodeFaultType {
  static final String STATE_DIRECTORY_VARIABLE = "ISOPROOF_STATE_DIRECTORY";
  private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private record Call<T>(String name, Thread thread, FutureTask<T> task) {}

  private final NodeFaultType type;
  private final Duration timeout;
  private final UnaryOperator<String> redactor;

  /** The applications and undos that are running or have timed out, by state directory. */
  private final Map<Path, Call<String>> unfinishedSteps = new ConcurrentHashMap<>();

  /** The latest check of each applied fault's effect, by state directory. */
  private final Map<Path, Call<Optional<String>>> checks = new ConcurrentHashMap<>();

  private volatile boolean shortened;

  GuardedFaultType(NodeFaultType type, Duration timeout, UnaryOperator<String> redactor) {
    this.type = type;
    this.timeout = timeout;
    this.redactor = redactor;
  }

  /** Limits each running and later step to a few seconds, for a run that is ending. */
  void shortenSteps() {
    shortened = true;
  }

  @Override
  public String getName() {
    return type.getName();
  }

  @Override
  public FaultEffect getEffect() {
    return type.getEffect();
  }

  @Override
  public Optional<String> findMissingRequirement() {
    return type.findMissingRequirement();
  }

  @Override
  public Optional<String> findOptionProblem(Map<String, String> options) {
    return type.findOptionProblem(options);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    Path directory = Files.createDirectories(context.getStateDirectory());
    Path parent = Objects.requireNonNull(directory.getParent());
    DurableFiles.syncPath(parent);
    DurableFiles.syncPath(Objects.requireNonNull(parent.getParent()));
    Duration stopTimeout =
        getEffect().mayStopTargets()
            ? ProcessFaultContext.getControl(context).getStopTimeout()
            : Duration.ZERO;
    String evidence =
        runStep("application", context, timeout.plus(stopTimeout), () -> type.applyFault(context));
    checks.put(directory, startCall("check", Optional::empty));
    return evidence;
  }

  /** Returns the result of the previous check, so that a slow one delays no other fault. */
  @Override
  public Optional<String> findLostEffect(FaultContext context) {
    Call<Optional<String>> check =
        checks.computeIfPresent(
            context.getStateDirectory(),
            (_, previous) ->
                previous.task().isDone() && findCause(previous).isEmpty()
                    ? startCall("check", () -> type.findLostEffect(context).map(redactor))
                    : previous);
    return Optional.ofNullable(check).flatMap(GuardedFaultType::findCause);
  }

  private static Optional<String> findCause(Call<Optional<String>> check) {
    return check.task().state() == Future.State.SUCCESS
        ? check.task().resultNow()
        : Optional.empty();
  }

  @Override
  public String undoFault(FaultContext context) throws IOException, InterruptedException {
    Path directory = context.getStateDirectory();
    if (!Files.exists(directory)) {
      return "";
    }
    Call<?> check = checks.remove(directory);
    if (check != null) {
      check.thread().interrupt();
    }
    killProcesses(context);
    Call<?> unfinished = unfinishedSteps.get(directory);
    if (unfinished != null && !unfinished.thread().join(INTERRUPT_TIMEOUT)) {
      throw new IOException(
          "the %s of %s has timed out, and ignores the interrupt"
              .formatted(unfinished.name(), getName()));
    }
    unfinishedSteps.remove(directory);
    try {
      String evidence = runStep("undo", context, timeout, () -> type.undoFault(context));
      killProcesses(context);
      DurableFiles.deleteRecursively(directory);
      return evidence;
    } catch (IOException e) {
      killProcesses(context);
      throw e;
    }
  }

  @Override
  public Optional<String> formatUndoCommand(FaultContext context) {
    try {
      return type.formatUndoCommand(context).map(redactor);
    } catch (RuntimeException | LinkageError _) {
      return Optional.empty();
    }
  }

  private <T> Call<T> startCall(String name, Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    // The interrupt of a virtual thread also closes the socket on which it blocks.
    Thread thread = Thread.ofVirtual().unstarted(task);
    thread.setContextClassLoader(type.getClass().getClassLoader());
    thread.start();
    return new Call<>(name, thread, task);
  }

  private String runStep(
      String name, FaultContext context, Duration stepTimeout, Callable<String> step)
      throws IOException, InterruptedException {
    Call<String> call = startCall(name, step);
    unfinishedSteps.put(context.getStateDirectory(), call);
    long startNanos = System.nanoTime();
    while (!call.thread().join(POLL_INTERVAL)) {
      long limitMillis =
          Math.min(stepTimeout.toMillis(), shortened ? SHORT_TIMEOUT.toMillis() : Long.MAX_VALUE);
      if (System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(limitMillis)) {
        call.thread().interrupt();
        killProcesses(context);
        throw new IOException(
            "the %s of %s did not finish within %s s"
                .formatted(name, getName(), limitMillis / 1000.0));
      }
    }

    unfinishedSteps.remove(context.getStateDirectory());
    if (call.task().state() == Future.State.SUCCESS) {
      return redactor.apply(Objects.toString(call.task().resultNow(), ""));
    }
    // The cause is left out, because its text may contain a secret.
    Throwable error = call.task().exceptionNow();
    throw new IOException(
        redactor.apply(
            error.getClass() == IOException.class
                ? String.valueOf(error.getMessage())
                : error.toString()));
  }

  private static void killProcesses(FaultContext context) throws IOException {
    String marker = STATE_DIRECTORY_VARIABLE + "=" + context.getStateDirectory();
    ProcessSet processes =
        table -> ProcessSet.selectTrees(table, entry -> entry.hasEnvironmentEntry(marker));
    processes.kill(() -> {});
  }
}
