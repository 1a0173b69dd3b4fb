package io.isoproof.recorder.storage;

import java.util.function.Supplier;

/** Runs slow storage work off the replica's thread. */
public interface BackgroundExecutor {
  /**
   * Runs {@code task} in the background, then the action that it returns on the replica's thread.
   * An exception from either ends the recorder's incarnation.
   */
  void execute(Supplier<Runnable> task);
}
