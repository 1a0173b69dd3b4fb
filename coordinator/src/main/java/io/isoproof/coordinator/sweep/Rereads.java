package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.KeySpace;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Follows up on the keys that some read of the sweep found incomplete: rereads them on every node
 * until the nodes converge, and then confirms examples of what no node has. The live checker finds
 * those keys in the recorded history, so a successor needs no state from this class. Used once, and
 * owned by the event loop.
 */
public final class Rereads {
  /** Bounds the size of a request and of its result. */
  private static final int MAX_TASK_KEY_COUNT = 25_000;

  /** A reread can reveal a commit whose other appends are missing, so the keys are listed again. */
  private static final int MAX_LISTING_COUNT = 3;

  private final RunContext context;
  private final WorkerTasks tasks;
  private final RecorderSupervisor recorders;
  private final CheckerSupervisor checker;
  private final SweptClusters clusters;
  private final Throttle messageThrottle;
  private final Set<Long> resolvedPageHashes = new HashSet<>();
  private boolean appendsAllowed;
  private OptionalLong firstPassMillis = OptionalLong.empty();

  /** The keys could not be listed, reread or confirmed. */
  private static final class RereadException extends Exception {
    RereadException(String reason) {
      super(reason);
    }
  }

  public Rereads(
      RunContext context,
      WorkerTasks tasks,
      RecorderSupervisor recorders,
      CheckerSupervisor checker,
      SweptClusters clusters) {
    this.context = context;
    this.tasks = tasks;
    this.checker = checker;
    this.clusters = clusters;
    this.recorders = recorders;
    messageThrottle = context.createThrottle(Duration.ofSeconds(10));
  }

  /**
   * Returns why the rereads did not finish, if they did not.
   *
   * @param allowAppends false if the database may hold another run's data
   */
  public Optional<String> rereadIncompleteKeys(boolean allowAppends) {
    appendsAllowed = allowAppends;
    try {
      int remainingCount = MAX_LISTING_COUNT;
      while (remainingCount > 0) {
        remainingCount = resolveNewPages() ? remainingCount - 1 : 0;
      }
      return Optional.empty();
    } catch (RereadException e) {
      return Optional.of(EventLoop.describeError(e));
    }
  }

  /** Returns whether another listing could change the outcome. */
  private boolean resolveNewPages() throws RereadException {
    boolean hasReread = false;
    Map<Integer, Long> firstKeys = new java.util.TreeMap<>();
    clusters.listIncludedIndexes().forEach(index -> firstKeys.put(index, 0L));
    while (!firstKeys.isEmpty()) {
      CheckerMessage.IncompleteKeys answer =
          checker
              .listIncompleteKeys(Map.copyOf(firstKeys))
              .orElseThrow(() -> new RereadException("no checker listed the keys to reread"));
      if (answer.hasGaps()) {
        throw new RereadException("the checker's copy of the history has gaps");
      }
      var pages = answer.pageByCluster().values();
      CheckerMessage.IncompleteKeys.Page page =
          new CheckerMessage.IncompleteKeys.Page(
              pages.stream().flatMap(part -> part.keys().stream()).toList(),
              pages.stream().flatMap(part -> part.expectedLengths().stream()).toList(),
              null);
      if (!page.keys().isEmpty()
          && resolvedPageHashes.add(
              page.keys().stream().mapToLong(key -> HashCommon.murmurHash3(~key)).sum())) {
        if (!resolvePage(page)) {
          return false;
        }
        hasReread = true;
      }
      answer
          .pageByCluster()
          .forEach((index, part) -> firstKeys.compute(index, (_, _) -> part.nextKey()));
    }
    return hasReread;
  }

  /** Returns false if some append is still on no node, in which case the run cannot pass. */
  private boolean resolvePage(CheckerMessage.IncompleteKeys.Page page) throws RereadException {
    TestConfiguration.Timeouts timeouts = context.getTimeouts();
    firstPassMillis = OptionalLong.of(firstPassMillis.orElse(context.getClockMillis()));
    long recoveryDeadlineMillis = firstPassMillis.getAsLong() + timeouts.recovery().toMillis();
    Duration overallTimeout =
        timeouts.recovery().plus(timeouts.resolveReread()).plus(timeouts.sweep());
    Map<Integer, Convergence> pending = splitPage(page, recoveryDeadlineMillis);
    boolean complete = true;
    while (context.getClockMillis() - firstPassMillis.getAsLong() <= overallTimeout.toMillis()) {
      if (messageThrottle.tryAcquire()) {
        context.printMessage(
            "rereading up to %d keys for which a node lacks a committed append"
                .formatted(page.keys().size()));
      }
      long startMillis = context.getClockMillis();
      pending.forEach(this::addRereads);
      runTasks(timeouts.sweep(), "the incomplete keys were not reread");
      long endMillis = context.getClockMillis();
      List<Duration> delays = new ArrayList<>();
      for (var entry : new TreeMap<>(pending).entrySet()) {
        int clusterIndex = entry.getKey();
        Convergence convergence = entry.getValue();
        switch (convergence.finishPass(
            clusters.getSample(clusterIndex).listConvergingNodes(), startMillis, endMillis)) {
          case REREAD -> delays.add(convergence.getDelay());
          case FINISH -> {
            reportLaggingNodes(clusterIndex, convergence);
            pending.remove(clusterIndex);
          }
          case CONFIRM -> {
            reportLaggingNodes(clusterIndex, convergence);
            if (confirmLoss(clusterIndex, convergence)) {
              return false;
            }
            if (startMillis >= recoveryDeadlineMillis) {
              reportLaggingNodes(clusterIndex, convergence);
              complete &= convergence.selectExamples().isEmpty();
              pending.remove(clusterIndex);
            }
          }
          case FAIL ->
              throw new RereadException(
                  "no node answered a reread within "
                      + Quantities.formatDuration(timeouts.recovery()));
        }
      }
      if (pending.isEmpty()) {
        return complete;
      }
      context
          .loop()
          .runUntil(
              () -> false, delays.stream().min(Comparator.naturalOrder()).orElse(Duration.ZERO));
    }
    throw new RereadException(
        "missing appends were still appearing after " + Quantities.formatDuration(overallTimeout));
  }

  /**
   * Returns the state of the page's keys by the index of their cluster, unless that is excluded.
   */
  private Map<Integer, Convergence> splitPage(
      CheckerMessage.IncompleteKeys.Page page, long recoveryDeadlineMillis) {
    Map<Integer, Convergence> convergenceByCluster = new TreeMap<>();
    IntStream.range(0, page.keys().size())
        .boxed()
        .collect(
            Collectors.groupingBy(index -> KeySpace.computeClusterIndex(page.keys().get(index))))
        .forEach(
            (clusterIndex, indexes) -> {
              if (clusters.isIncluded(clusterIndex)) {
                convergenceByCluster.put(
                    clusterIndex,
                    new Convergence(
                        indexes.stream().map(page.keys()::get).toList(),
                        indexes.stream().map(page.expectedLengths()::get).toList(),
                        context.getTimeouts().resolveReread(),
                        recoveryDeadlineMillis));
              }
            });
    return convergenceByCluster;
  }

  private void addRereads(int clusterIndex, Convergence convergence) {
    SweepSample sample = clusters.getSample(clusterIndex);
    for (int node : sample.defaultToAllNodes(sample.listConvergingNodes())) {
      for (List<Long> keys :
          convergence.listKeysToReread(node).stream()
              .gather(Gatherers.windowFixed(MAX_TASK_KEY_COUNT))
              .toList()) {
        tasks.addTask(
            clusterIndex,
            taskId -> new WorkerRequest.Reread(taskId, node, keys),
            result -> {
              for (int index = 0; index < keys.size(); index++) {
                convergence.recordReread(node, keys.get(index), result.listLengths().get(index));
              }
            });
      }
    }
  }

  /** Returns whether one of the examples is lost, and not only delayed. */
  private boolean confirmLoss(int clusterIndex, Convergence convergence) throws RereadException {
    if (!appendsAllowed) {
      throw new RereadException("appends are missing, but the data may no longer be this run's");
    }
    List<Long> keys = convergence.selectExamples();
    List<Long> lostKeys = new ArrayList<>();
    tasks.addTask(
        clusterIndex,
        taskId -> new WorkerRequest.Confirm(taskId, keys),
        result -> {
          for (int index = 0; index < keys.size(); index++) {
            if (convergence.recordConfirmation(keys.get(index), result.listLengths().get(index))) {
              lostKeys.add(keys.get(index));
            }
          }
        });
    runTasks(
        context.getTimeouts().recovery(), "the appends that tell loss from lag did not commit");
    context.printMessage(
        "appending to %d keys that are incomplete on every node confirmed a loss in %d"
            .formatted(keys.size(), lostKeys.size()));
    return !lostKeys.isEmpty();
  }

  private void reportLaggingNodes(int clusterIndex, Convergence convergence) {
    SweepSample sample = clusters.getSample(clusterIndex);
    for (int node : sample.listConvergingNodes()) {
      List<Long> keys = convergence.listLaggingKeys(node);
      if (!keys.isEmpty()) {
        sample.addFailure(
            node,
            "lacks committed appends of at least %d keys, such as key %d,"
                .formatted(keys.size(), keys.getFirst()));
        // Logged at once: after a confirmation, a successor might find the node repaired.
        clusters.appendToLog();
      }
    }
  }

  private void runTasks(Duration timeout, String problem) throws RereadException {
    Optional<String> failure =
        tasks.runTasks(timeout, () -> problem + " within " + Quantities.formatDuration(timeout));
    if (failure.isPresent()) {
      throw new RereadException(failure.get());
    }
  }
}
