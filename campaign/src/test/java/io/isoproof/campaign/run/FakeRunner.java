package io.isoproof.campaign.run;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.TransactionLatency;
import io.isoproof.run.outcome.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Answers each run with a function. Each advances the clock by its duration and an overhead. */
public final class FakeRunner implements Runner, InstantSource {
  public static final long OVERHEAD_MILLIS = 10_000;

  /** Decides the result of a run. */
  public interface Behavior {
    RunResult computeResult(RunRequest request) throws IOException, InterruptedException;
  }

  private final Behavior behavior;
  private final AtomicLong timeMillis = new AtomicLong(1_800_000_000_000L);
  private final List<RunRequest> requests = new CopyOnWriteArrayList<>();
  private final Map<Path, RunResult> orphanResults = new ConcurrentHashMap<>();
  private final Set<Path> unhealedRuns = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  public FakeRunner(Behavior behavior) {
    this.behavior = behavior;
  }

  /** Returns a result that is invalid if it has {@code types}, and else valid. */
  public static RunResult createResult(AnomalyType... types) {
    return createResult(types.length == 0 ? RunOutcome.Kind.VALID : RunOutcome.Kind.INVALID, types);
  }

  public static RunResult createResult(RunOutcome.Kind kind, AnomalyType... types) {
    return new RunResult(
        kind,
        "The reason.",
        Stream.of(types)
            .map(type -> new RunResult.Anomaly(type, 7, !type.isCycle(), kind.isPassing()))
            .toList(),
        new RunResult.Measurements(60_000, 0, 1000L, new TransactionLatency(2000, 9000), 0L),
        TestSetup.createEmpty(),
        false,
        null);
  }

  public List<RunRequest> getRequests() {
    return requests;
  }

  public void addOrphan(Path directory, RunResult result) {
    orphanResults.put(directory, result);
  }

  public void markUnhealed(Path directory) {
    unhealedRuns.add(directory);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(timeMillis.get());
  }

  @Override
  public RunResult executeRun(RunRequest request) throws IOException, InterruptedException {
    requests.add(request);
    Files.createDirectory(request.directory());
    timeMillis.addAndGet(request.test().configuration().duration().toMillis() + OVERHEAD_MILLIS);
    return behavior.computeResult(request);
  }

  @Override
  public RunResult recoverRun(Path directory, Map<String, String> overrides) {
    return orphanResults.get(directory);
  }

  @Override
  public void stopRuns() {
    stopped = true;
  }

  @Override
  public boolean isStopped() {
    return stopped;
  }

  @Override
  public boolean deleteRun(Path directory) throws IOException {
    if (!unhealedRuns.contains(directory)) {
      DurableFiles.deleteRecursively(directory);
    }
    return !unhealedRuns.contains(directory);
  }

  @Override
  public String describeProgress(Path directory) {
    return "running";
  }
}
