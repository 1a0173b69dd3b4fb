package io.isoproof.cli;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Ends this JVM when bin/isoproof gets a signal that it cannot forward, such as SIGKILL. */
final class LauncherWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private LauncherWatcher() {}

  /** Does nothing unless bin/isoproof is this JVM's parent. */
  static void startWatching() {
    Long launcherPid = Long.getLong("launcher.pid");
    if (launcherPid != null) {
      Thread.ofPlatform().daemon().name("launcher-watcher").start(() -> haltAfterExit(launcherPid));
    }
  }

  // ProcessHandle.onExit polls only every 5 s, and waits until a zombie is reaped.
  private static void haltAfterExit(long launcherPid) {
    do {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (ProcessHandle.current()
        .parent()
        .filter(parent -> parent.pid() != launcherPid)
        .isEmpty());
    Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR);
  }
}
