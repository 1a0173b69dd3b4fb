package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Finds out when the database commits again. */
final class CommitProbe {
  private CommitProbe() {}

  /** Runs appends until one commits or {@code isCancelled}, and returns whether one committed. */
  static boolean commitAppend(WorkerContext context, BooleanSupplier isCancelled)
      throws InterruptedException {
    context.log.awaitAllRecorded();
    try (Session session = new Session(context, context.parameters.firstWorkerIndex())) {
      RandomGenerator random = context.createRandom(session.getProcessId());
      while (!isCancelled.getAsBoolean()) {
        MicroOperation append =
            context.generator.generateAppend(random, context.log.getInvocationTotal());
        if (session.tryCommit(List.of(append), false)) {
          return true;
        }
      }
      return false;
    }
  }
}
