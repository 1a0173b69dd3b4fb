package io.isoproof.coordinator.launch;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.history.Gap;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Copies recorders' directories until they hold the whole history. Owned by the event loop. */
record HistoryFetch(
    EventLoop loop, Fleet fleet, String runId, Path runDirectory, Consumer<String> messageSink) {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofHours(24);

  /** Exceeds twice the longest interval at which an agent dials. */
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);

  /**
   * The directory of recorder {@code name} on {@code agent}.
   *
   * @param isInPlacement if false, the recorder may have been replaced there, so that the directory
   *     lacks batches that its replacement acknowledged
   */
  private record RemoteCopy(String name, String agent, boolean isInPlacement) {
    RemoteCopy(Placement.Location recorder) {
      this(recorder.name(), recorder.agent(), /* isInPlacement= */ true);
    }

    String formatPath() {
      return RunLayout.RECORDERS_DIRECTORY + "/" + name;
    }
  }

  /**
   * Fetches from {@code recorders}, and verifies every checksum of the result. If that is not the
   * whole sealed history, also fetches those recorders' directories from other agents, because the
   * placement may lack replacements.
   *
   * @param completeRecorders those that have the final seal. Without one of them, all are fetched
   * @param joinTimeout how long to wait for an agent, unless the others have supplied a majority of
   *     the copies and the whole history
   * @throws ConfigurationException if the fetched history is not whole
   */
  void fetchHistory(
      List<Placement.Location> recorders, List<String> completeRecorders, Duration joinTimeout) {
    long joinDeadlineMillis = loop.getClockMillis() + joinTimeout.toMillis();
    long connectionDeadlineMillis =
        Math.min(joinDeadlineMillis, loop.getClockMillis() + CONNECTION_TIMEOUT.toMillis());
    Predicate<Placement.Location> isComplete =
        recorder -> completeRecorders.contains(recorder.name());
    Predicate<Placement.Location> isReachable =
        recorder -> fleet.findConnectedAgent(recorder.agent()).isPresent();
    List<Placement.Location> remaining = new ArrayList<>(recorders);
    boolean hasFinalSeal = false;
    int fetchedCount = 0;
    while (!remaining.isEmpty()) {
      loop.runUntil(
          () ->
              remaining.stream().allMatch(isReachable)
                  || remaining.stream().anyMatch(isComplete.and(isReachable)),
          Duration.ofMillis(connectionDeadlineMillis - loop.getClockMillis()));
      // A majority has the final seal, if there is one.
      if (remaining.stream().noneMatch(isReachable)
          && !(2 * fetchedCount > recorders.size()
              && RunHistory.findGaps(runDirectory).isEmpty())) {
        loop.runUntil(
            () -> remaining.stream().anyMatch(isReachable),
            Duration.ofMillis(joinDeadlineMillis - loop.getClockMillis()));
      }
      remaining.sort(
          Comparator.comparing(isReachable.negate()::test)
              .thenComparing(isComplete.negate()::test));
      Placement.Location recorder = remaining.removeFirst();
      if (fetchRecorder(new RemoteCopy(recorder))) {
        fetchedCount++;
        hasFinalSeal |= isComplete.test(recorder);
        if (hasFinalSeal && !remaining.isEmpty() && RunHistory.findGaps(runDirectory).isEmpty()) {
          return;
        }
      }
    }
    if (!hasWholeSealedHistory()) {
      listOtherCopies(recorders).forEach(this::fetchRecorder);
      requireCompleteHistory();
    }
  }

  private boolean hasWholeSealedHistory() {
    return RunHistory.isRunDirectory(runDirectory)
        && RunHistory.findSeal(runDirectory).isPresent()
        && RunHistory.findGaps(runDirectory).isEmpty();
  }

  /** Returns the directories of {@code recorders} on other agents than their locations name. */
  private List<RemoteCopy> listOtherCopies(List<Placement.Location> recorders) {
    loop.runUntil(() -> false, CONNECTION_TIMEOUT);
    var request = new AgentRequest.ListFiles(runId, RunLayout.RECORDERS_DIRECTORY);
    Map<String, CompletableFuture<List<RunFile>>> repliesByAgent = new TreeMap<>();
    for (AgentSession agent : fleet.listConnectedAgents()) {
      repliesByAgent.put(agent.getName(), agent.sendRequest(request));
    }
    loop.runUntil(
        () -> repliesByAgent.values().stream().allMatch(Future::isDone),
        AgentSession.REQUEST_TIMEOUT);
    List<RemoteCopy> copies = new ArrayList<>();
    repliesByAgent.forEach(
        (agent, reply) -> {
          List<RunFile> files =
              reply.state() == Future.State.SUCCESS ? reply.resultNow() : List.of();
          for (Placement.Location recorder : recorders) {
            RemoteCopy copy = new RemoteCopy(recorder.name(), agent, /* isInPlacement= */ false);
            if (!agent.equals(recorder.agent())
                && files.stream()
                    .anyMatch(file -> file.path().startsWith(copy.formatPath() + "/"))) {
              copies.add(copy);
            }
          }
        });
    return copies;
  }

  private void requireCompleteHistory() {
    if (!RunHistory.isRunDirectory(runDirectory)) {
      throw new ConfigurationException(
          "no reachable agent supplied the history of run " + runId + ".");
    }
    List<Gap> gaps = RunHistory.findGaps(runDirectory);
    if (!gaps.isEmpty()) {
      throw new ConfigurationException(
          "the fetched history is not whole. %s What survives is in %s. Fetch again if a recorder's agent returns."
              .formatted(gaps.getFirst().description(), runDirectory));
    }
  }

  private boolean fetchRecorder(RemoteCopy recorder) {
    String path = recorder.formatPath();
    try {
      AgentSession agent =
          fleet
              .findConnectedAgent(recorder.agent())
              .orElseThrow(() -> new IOException("the agent is not connected"));
      StagedCopy copy = new StagedCopy(runDirectory, runId, recorder.name());
      long byteCount;
      try {
        byteCount =
            loop.awaitResult(
                agent.fetchFiles(runId, path, copy.createDirectory()), TRANSFER_TIMEOUT);
      } catch (ExecutionException e) {
        copy.installFiles(false);
        throw e;
      }
      copy.installFiles(recorder.isInPlacement());
      if (byteCount == 0) {
        throw new IOException("the agent no longer has its files");
      }
      messageSink.accept(
          "fetched %s from %s: %s"
              .formatted(path, recorder.agent(), Quantities.formatSize(byteCount)));
      return true;
    } catch (ExecutionException | IOException e) {
      messageSink.accept(
          "cannot fetch %s from %s: %s"
              .formatted(path, recorder.agent(), EventLoop.describeError(e)));
      return false;
    }
  }
}
