package io.isoproof.checker.parallel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One lazily created value for each worker of a {@link WorkerPool}, owned by that worker. */
public final class WorkerLocal<T> {
  private final AtomicReferenceArray<@Nullable T> values;
  private final Supplier<T> factory;

  public WorkerLocal(WorkerPool pool, Supplier<T> factory) {
    this.values = new AtomicReferenceArray<>(pool.getWorkerCount());
    this.factory = factory;
  }

  public T get(int workerIndex) {
    T value = values.get(workerIndex);
    if (value == null) {
      value = factory.get();
      values.set(workerIndex, value);
    }
    return value;
  }

  /** Returns the values created so far. The pool's owner may use them between phases. */
  public List<T> listValues() {
    List<T> created = new ArrayList<>();
    for (int index = 0; index < values.length(); index++) {
      T value = values.get(index);
      if (value != null) {
        created.add(value);
      }
    }
    return created;
  }
}
