package io.isoproof.agent.volume;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The open root directory of a volume. Each freeze, shutdown and file of a fault goes through the
 * descriptor that this class has verified, so it cannot hit one of the machine's own file systems.
 */
final class MountedFileSystem implements Closeable {
  private static final long FIFREEZE = 0xC0045877L;
  private static final long FITHAW = 0xC0045878L;
  private static final long FITRIM = 0xC0185879L;
  private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
  private static final String CANARY_NAME = ".isoproof-canary";

  private final NativeFile root;
  private final LoopDevice device;

  private MountedFileSystem(NativeFile root, LoopDevice device) {
    this.root = root;
    this.device = device;
  }

  /** Opens {@code directory}, if it is on a loop device of {@code image}. */
  static Optional<MountedFileSystem> openFileSystem(Path directory, Path image) throws IOException {
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    NativeFile root = NativeFile.openForReading(directory);
    Optional<LoopDevice> device = Optional.empty();
    try {
      device = LoopDevice.openDevice(root.readDeviceId(), image);
      return device.map(verified -> new MountedFileSystem(root, verified));
    } finally {
      if (device.isEmpty()) {
        root.close();
      }
    }
  }

  LoopDevice getDevice() {
    return device;
  }

  /** The result stays on this file system, even if another program unmounts it. */
  Path resolveFile(String name) {
    return root.resolveOpenFile().resolve(name);
  }

  /** Writes a small file without syncing it, and returns its path. */
  Path writeCanary() throws IOException {
    return Files.writeString(resolveFile(CANARY_NAME), CANARY_NAME);
  }

  boolean hasCanary() throws IOException {
    Path canary = resolveFile(CANARY_NAME);
    return Files.exists(canary) && Files.readString(canary).equals(CANARY_NAME);
  }

  void deleteCanary() throws IOException {
    Files.deleteIfExists(resolveFile(CANARY_NAME));
  }

  long measureFreeBytes() {
    return root.resolveOpenFile().toFile().getUsableSpace();
  }

  void syncFiles() throws IOException {
    root.syncFileSystem();
  }

  /** Flushes the file system, and blocks every later write. */
  void freezeWrites() throws IOException {
    root.sendRequest("freeze", FIFREEZE, 0);
  }

  /** Returns false if the file system is already frozen. */
  boolean tryFreezeWrites() throws IOException {
    try {
      freezeWrites();
      return true;
    } catch (ErrnoException e) {
      e.rethrowUnless(CLibrary.EBUSY);
      return false;
    }
  }

  /** Returns whether the file system was frozen. */
  boolean thawWrites() throws IOException {
    try {
      root.sendRequest("thaw", FITHAW, 0);
      return true;
    } catch (ErrnoException e) {
      e.rethrowUnless(CLibrary.EINVAL);
      return false;
    }
  }

  /** Stops the file system without writing its journal or any dirty page. */
  void shutDown() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      root.sendRequest(
          "shut down",
          EXT4_IOC_SHUTDOWN,
          arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
    }
  }

  /** Makes holes in the image where the file system has no data. */
  void trimFreeSpace() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      root.sendRequest("trim", FITRIM, arena.allocateFrom(JAVA_LONG, 0, Long.MAX_VALUE, 0));
    }
  }

  @Override
  public void close() throws IOException {
    try (device) {
      root.close();
    }
  }
}
