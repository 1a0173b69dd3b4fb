package io.isoproof.history.jepsen;

import io.isoproof.history.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The sequential stage of an export: merges sorted runs of transactions into the order of lines.
 * Elle takes line order as real-time order, so a completion precedes an invocation exactly if its
 * latest end precedes that transaction's earliest start. One thread owns an instance.
 */
final class OperationMerger {
  private final ProcessAllocator processes;
  private final Consumer<ExportedOperation> output;
  private final PriorityQueue<Deque<ExportedTransaction>> runs =
      new PriorityQueue<>((first, second) -> first.getFirst().compareStarts(second.getFirst()));
  private final PriorityQueue<ExportedOperation> completions = new PriorityQueue<>();

  OperationMerger(ProcessAllocator processes, Consumer<ExportedOperation> output) {
    this.processes = processes;
    this.output = output;
  }

  /** Adds transactions that are sorted by {@link ExportedTransaction#compareStarts}. */
  void addRun(List<ExportedTransaction> transactions) {
    if (!transactions.isEmpty()) {
      runs.add(new ArrayDeque<>(transactions));
    }
  }

  /** Emits each invocation up to {@code lastTime}, and the completions before them. */
  void emitOperationsUpTo(long lastTime) {
    while (!runs.isEmpty() && runs.element().getFirst().earliestStart() <= lastTime) {
      Deque<ExportedTransaction> run = runs.remove();
      emitInvocation(run.removeFirst());
      if (!run.isEmpty()) {
        runs.add(run);
      }
    }
  }

  void emitRemainingOperations() {
    emitOperationsUpTo(Timing.NO_END);
    while (!completions.isEmpty()) {
      emitCompletion(completions.remove());
    }
  }

  private void emitInvocation(ExportedTransaction transaction) {
    while (!completions.isEmpty() && completions.element().time() < transaction.earliestStart()) {
      emitCompletion(completions.remove());
    }
    long process = processes.acquireId(transaction.process());
    output.accept(new ExportedOperation(transaction.earliestStart(), false, process, transaction));
    completions.add(new ExportedOperation(transaction.latestEnd(), true, process, transaction));
  }

  private void emitCompletion(ExportedOperation completion) {
    output.accept(completion);
    processes.releaseId(completion.transaction().process(), completion.process());
  }
}
