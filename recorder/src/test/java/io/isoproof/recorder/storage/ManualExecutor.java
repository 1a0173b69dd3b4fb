package io.isoproof.recorder.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Runs background work only when a test asks for it. */
public final class ManualExecutor implements BackgroundExecutor {
  private final Queue<Supplier<Runnable>> tasks = new ArrayDeque<>();

  @Override
  public void execute(Supplier<Runnable> task) {
    tasks.add(task);
  }

  public void runAllTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().get().run();
    }
  }
}
