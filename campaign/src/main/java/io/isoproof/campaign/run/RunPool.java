package io.isoproof.campaign.run;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.run.outcome.RunOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Executes runs side by side, unless they need the same resource. Owned by one thread. */
public final class RunPool implements AutoCloseable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(30);

  /** A run that has ended. */
  public record Completion(RunRequest request, RunResult result) {}

  private final Runner runner;
  private final int jobCount;
  private final Consumer<String> progressSink;
  private final List<RunRequest> activeRequests = new ArrayList<>();
  private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  public RunPool(Runner runner, int jobCount, Consumer<String> progressSink) {
    this.runner = runner;
    this.jobCount = jobCount;
    this.progressSink = progressSink;
  }

  public boolean canStart(RunRequest request) {
    return !runner.isStopped()
        && activeRequests.size() < jobCount
        && activeRequests.stream()
            .map(RunRequest::listExclusiveResources)
            .allMatch(used -> Collections.disjoint(used, request.listExclusiveResources()));
  }

  public void startRun(RunRequest request) {
    activeRequests.add(request);
    executor.execute(() -> executeRun(request));
  }

  public boolean isIdle() {
    return activeRequests.isEmpty();
  }

  /** Waits for the next run to end, and reports the progress of all until then. */
  public Completion awaitCompletion() throws InterruptedException {
    while (true) {
      Completion completion = completions.poll(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (completion != null) {
        activeRequests.remove(completion.request());
        return completion;
      }
      for (RunRequest request : activeRequests) {
        progressSink.accept(
            "  "
                + request.directory().getFileName()
                + ": "
                + runner.describeProgress(request.directory()));
      }
    }
  }

  /** Ends the runs that are left after an error, and waits for them. */
  @Override
  public void close() {
    if (!isIdle()) {
      runner.stopRuns();
    }
    executor.close();
  }

  private void executeRun(RunRequest request) {
    RunResult result = RunResult.createMissing(RunOutcome.Kind.UNKNOWN, "The run has no result.");
    try {
      result = runner.executeRun(request);
    } catch (IOException | InterruptedException | RuntimeException e) {
      result =
          RunResult.createMissing(
              RunOutcome.Kind.UNKNOWN, "Cannot execute the run: " + ErrorMessages.describeError(e));
    } finally {
      completions.add(new Completion(request, result));
    }
  }
}
