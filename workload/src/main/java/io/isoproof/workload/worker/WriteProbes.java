package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The appends outside the workload. Each is repeated, on node after node, until it commits. */
final class WriteProbes {
  private WriteProbes() {}

  /** Returns once an append to a live key has committed, or {@code isCancelled}. */
  static void commitAppend(WorkerContext context, BooleanSupplier isCancelled)
      throws InterruptedException {
    context.log.awaitAllRecorded();
    RandomGenerator random =
        context.createRandom(context.allocateProcessId(context.parameters.firstWorkerIndex()));
    repeatAppend(
        context,
        () -> context.generator.generateAppend(random, context.log.getInvocationCounts()),
        isCancelled);
  }

  /** Returns once an append to {@code markerKey} has committed, or {@code isCancelled}. */
  static void commitMarker(WorkerContext context, long markerKey, BooleanSupplier isCancelled)
      throws InterruptedException {
    repeatAppend(context, () -> context.generator.generateAppendTo(markerKey), isCancelled);
  }

  private static void repeatAppend(
      WorkerContext context, Supplier<MicroOperation> appends, BooleanSupplier isCancelled)
      throws InterruptedException {
    AtomicBoolean committed = new AtomicBoolean();
    SessionThreads.runSessions(
        context,
        1,
        isCancelled,
        session ->
            () -> {
              while (!committed.get() && !isCancelled.getAsBoolean()) {
                committed.set(session.tryCommit(List.of(appends.get()), SweepKind.NONE));
              }
            });
  }

  /**
   * Appends to each of {@code keys} and reads it in the same transaction. A write must build on the
   * latest version, so that read tells loss from lag.
   */
  static TaskResult confirmKeys(
      WorkerContext context, WorkerRequest.AppendAndRead request, BooleanSupplier isCancelled)
      throws InterruptedException {
    List<Long> keys = request.keys();
    List<Long> pendingKeys = new ArrayList<>(keys);
    Map<Long, Integer> lengthsByKey = new HashMap<>();
    Map<Long, Set<Long>> valuesByKey = new ConcurrentHashMap<>();
    SessionThreads.runSessions(
        context,
        1,
        isCancelled,
        session ->
            () -> {
              while (!pendingKeys.isEmpty() && !isCancelled.getAsBoolean()) {
                // In a fixed order, one key that refuses appends would hide the others' losses.
                int index = ThreadLocalRandom.current().nextInt(pendingKeys.size());
                long key = pendingKeys.get(index);
                MicroOperation.Read read = new MicroOperation.Read(key);
                MicroOperation.Append append = context.generator.generateAppendTo(key);
                Set<Long> ownValues =
                    valuesByKey.computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet());
                ownValues.add(append.value());
                Outcome outcome =
                    session.attemptCommit(List.of(append, read), SweepKind.CONCLUSIVE);
                if (outcome == Outcome.FAIL) {
                  ownValues.remove(append.value());
                } else if (outcome == Outcome.OK) {
                  // An indeterminate attempt may have committed, and is no revealed append.
                  long length =
                      Arrays.stream(Objects.requireNonNull(read.getResult()))
                          .filter(value -> value == append.value() || !ownValues.contains(value))
                          .filter(value -> !request.excludedValues().contains(value))
                          .count();
                  lengthsByKey.put(key, (int) length);
                  pendingKeys.remove(index);
                }
              }
            });
    return new TaskResult(
        request.taskId(),
        keys.stream().map(key -> lengthsByKey.getOrDefault(key, TaskResult.UNREAD)).toList(),
        keys.stream().map(key -> Set.copyOf(valuesByKey.getOrDefault(key, Set.of()))).toList(),
        List.of());
  }
}
