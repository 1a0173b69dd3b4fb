package io.isoproof.history.codec;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Reuses Zstandard's native contexts. Creating one executes CPUID, which a hypervisor traps, and
 * can take longer than the work on a plane. Any thread may use an instance.
 */
final class ContextPool<T> {
  private final Supplier<T> factory;
  private final Queue<T> idleContexts = new ConcurrentLinkedQueue<>();

  ContextPool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Returns the result of {@code action} for a context that no other thread uses meanwhile. */
  int applyToContext(ToIntFunction<T> action) {
    T context = Objects.requireNonNullElseGet(idleContexts.poll(), factory);
    try {
      return action.applyAsInt(context);
    } finally {
      idleContexts.add(context);
    }
  }
}
