package io.isoproof.checker.parallel;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs phases of tasks. One thread owns the pool and takes part as worker 0. Everything that a
 * phase wrote is visible to the owner and to later phases.
 */
public final class WorkerPool implements AutoCloseable {
  private static final int PREFETCH_DISTANCE = 16;

  private final int workerCount;
  private final ExecutorService executor;
  private final Runnable afterEachTask;
  private final LongAdder helperNanos = new LongAdder();

  /** A unit of work. No two tasks run with the same {@code workerIndex} at the same time. */
  public interface Task {
    void run(int workerIndex);
  }

  /** A task that computes a result from an input. */
  public interface Mapper<T, R> {
    R apply(int workerIndex, T input);
  }

  /** Creates a pool whose workers run {@code afterEachTask} between their tasks. */
  public WorkerPool(int workerCount, Runnable afterEachTask) {
    this.afterEachTask = afterEachTask;
    this.workerCount = workerCount;
    executor =
        Executors.newFixedThreadPool(
            workerCount, Thread.ofPlatform().name("checker-", 1).daemon().factory());
  }

  public int getWorkerCount() {
    return workerCount;
  }

  /** Returns the total time that the workers other than the owner have spent in phases. */
  public long getHelperNanos() {
    return helperNanos.sum();
  }

  /**
   * Starts {@code tasks} in list order and waits. After a failure, it starts no more and rethrows.
   */
  public void runTasks(List<Task> tasks) {
    runTasks(tasks, workerCount, _ -> {});
  }

  /**
   * As {@link #runTasks(List)}, with at most {@code maxWorkerCount} workers. Each that took part
   * then runs {@code epilogue}.
   */
  public void runTasks(List<Task> tasks, int maxWorkerCount, Task epilogue) {
    AtomicInteger nextTask = new AtomicInteger();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    IntConsumer worker =
        workerIndex -> {
          long startNanos = System.nanoTime();
          try {
            for (int index = nextTask.getAndIncrement();
                index < tasks.size();
                index = nextTask.getAndIncrement()) {
              tasks.get(index).run(workerIndex);
              afterEachTask.run();
            }
            epilogue.run(workerIndex);
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
            nextTask.set(tasks.size());
          }
          helperNanos.add(workerIndex == 0 ? 0 : System.nanoTime() - startNanos);
        };
    List<CompletableFuture<Void>> others =
        IntStream.range(1, Math.min(Math.min(workerCount, maxWorkerCount), tasks.size()))
            .mapToObj(index -> CompletableFuture.runAsync(() -> worker.accept(index), executor))
            .toList();
    worker.accept(0);
    // The wait ignores interrupts, because the caller frees the memory that the tasks use.
    others.forEach(CompletableFuture::join);
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure.get() instanceof Error error) {
      throw error;
    }
  }

  /** Applies {@code mapper} to each input in one phase, and returns the results in input order. */
  public <T, R> List<R> mapInputs(List<T> inputs, Mapper<T, R> mapper) {
    return mapInputs(inputs, _ -> {}, mapper);
  }

  /**
   * As {@link #mapInputs(List, Mapper)}, and passes each input to {@code prefetcher} several tasks
   * earlier.
   */
  public <T, R> List<R> mapInputs(List<T> inputs, Consumer<T> prefetcher, Mapper<T, R> mapper) {
    inputs.stream().limit(PREFETCH_DISTANCE).forEach(prefetcher);
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(inputs.size());
    runTasks(
        IntStream.range(0, inputs.size())
            .<Task>mapToObj(
                index ->
                    worker -> {
                      if (index + PREFETCH_DISTANCE < inputs.size()) {
                        prefetcher.accept(inputs.get(index + PREFETCH_DISTANCE));
                      }
                      results.set(index, mapper.apply(worker, inputs.get(index)));
                    })
            .toList());
    return IntStream.range(0, inputs.size()).mapToObj(results::get).toList();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
