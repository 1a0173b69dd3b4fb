package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.config.ConfigurationException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Starts all clusters at once, and decides when the workload begins. A cluster that is late joins
 * the running workload. Owned by the event loop.
 */
final class StartupPhase {
  /** The workload starts when this fraction of the worker processes responds. */
  private static final double STARTING_WORKER_FRACTION = 0.95;

  private final RunContext context;
  private final Supervisors supervisors;
  private final List<ClusterStart> starts;

  /** Resumes the start-up of each cluster that has none in the log. */
  StartupPhase(RunContext context, Supervisors supervisors) {
    this.context = context;
    this.supervisors = supervisors;
    starts =
        IntStream.range(0, context.countClusters())
            .mapToObj(index -> new ClusterStart(context, supervisors, index))
            .toList();
    context.loop().addPeriodicTask(Duration.ZERO, () -> starts.forEach(ClusterStart::pollProgress));
  }

  /**
   * Waits until the workload can begin. Returns why it cannot, if it cannot.
   *
   * @throws ConfigurationException if a mistake keeps every cluster or every checker from starting,
   *     or if a node is not as it is declared
   */
  Optional<EarlyEnd> awaitClusters() {
    context.printMessage("waiting for the database");
    long startMillis = context.getClockMillis();
    awaitCondition(
        () -> context.clusters().isAnyStarted() || haveAllResults(), EventLoop.NO_TIMEOUT);
    if (context.clusters().isAnyStarted()) {
      // All clusters share the workload's clock, so one that joins late is tested less.
      Duration timeout = context.getTimeouts().agent();
      awaitCondition(
          this::haveAllResults,
          Duration.ofMillis(Math.max(timeout.toMillis(), context.getClockMillis() - startMillis)));
      awaitCondition(
          () -> supervisors.workers().computeResponsiveFraction() >= STARTING_WORKER_FRACTION,
          timeout);
    }
    return EarlyEnd.findCause(context, supervisors).or(this::findFailureOfAllClusters);
  }

  /** Fails the start-ups that are still in progress at the end of the workload. */
  void cancelStarts() {
    starts.forEach(ClusterStart::cancelStart);
  }

  private boolean haveAllResults() {
    return starts.stream().allMatch(ClusterStart::hasResult);
  }

  private void awaitCondition(BooleanSupplier condition, Duration timeout) {
    context
        .loop()
        .runUntil(
            () -> {
              rejectFailure(supervisors.checker().findStartFailure());
              rejectFailure(findInvalidDeclaration());
              return condition.getAsBoolean()
                  || EarlyEnd.findCause(context, supervisors).isPresent();
            },
            timeout);
  }

  private Optional<String> findInvalidDeclaration() {
    return IntStream.range(0, starts.size())
        .mapToObj(supervisors.nodes()::findInvalidDeclaration)
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<EarlyEnd> findFailureOfAllClusters() {
    if (context.clusters().isAnyStarted()) {
      return Optional.empty();
    }
    starts.forEach(start -> rejectFailure(start.findConfigurationError()));
    return Optional.of(
        new EarlyEnd(
            context
                .clusters()
                .findFailure(0)
                .filter(_ -> starts.size() == 1)
                .orElse("no cluster started"),
            false));
  }

  /** Ends the run as bad input if there is a {@code failure}. */
  static void rejectFailure(Optional<String> failure) {
    if (failure.isPresent()) {
      throw new ConfigurationException(failure.get());
    }
  }
}
