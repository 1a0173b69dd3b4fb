package io.isoproof.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/**
 * Runs an action when the parent process exits, unless it is closed first. The parent holds the
 * other end of standard input, which therefore ends then. Thread-safe.
 */
final class ParentWatcher implements AutoCloseable {
  // A read of System.in cannot be ended, and the JVM's exit waits 300 ms for a thread in one.
  private final FileChannel input = new FileInputStream(FileDescriptor.in).getChannel();

  ParentWatcher(Runnable action) {
    Thread.ofPlatform().daemon().name("parent-watcher").start(() -> awaitEndOfInput(action));
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void awaitEndOfInput(Runnable action) {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    try {
      while (input.read(buffer) >= 0) {
        buffer.clear();
      }
    } catch (ClosedChannelException _) {
      // The watcher was closed, so the action does not run.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (input.isOpen()) {
        action.run();
      }
    }
  }
}
