package io.isoproof.agent.volume;

import io.isoproof.agent.os.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volume that holds one node's directory. Every method works after any interruption of another,
 * also in a later agent or after a reboot. Thread-safe.
 */
public final class NodeVolume {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeVolume.class);
  private static final String CANARY_NAME = ".isoproof-canary";
  private static final String CANARY_TEXT = "unsynced";

  /** A volume with a smaller part free is almost full. */
  private static final int RESERVE_DIVISOR = 10;

  private final VolumeImage image;
  private final long byteCount;
  private final VolumeOwner owner;

  /** Has no effect on the machine. {@code byteCount} is the size of a new {@code imageFile}. */
  public NodeVolume(Path imageFile, Path mountPoint, long byteCount, VolumeOwner owner) {
    image = new VolumeImage(imageFile, mountPoint);
    this.byteCount = byteCount;
    this.owner = owner;
  }

  public boolean exists() {
    return image.exists();
  }

  /** Returns the directory of the image, which no fault affects. */
  public Path getImageDirectory() {
    return Objects.requireNonNull(image.file().getParent());
  }

  /** Makes the files of an existing volume visible to this process. The node may be running. */
  public synchronized void mountVolume() throws IOException {
    if (exists()) {
      image.openFileSystem().close();
    }
  }

  /**
   * Mounts a working volume with reserved space. The node must be down.
   *
   * @param firstStart whether an existing volume is replaced with an empty one
   */
  public synchronized void prepareStart(boolean firstStart) throws IOException {
    if (firstStart || !exists()) {
      releaseVolume(true);
      image.createImage(byteCount);
    }
    image.reserveSpace();
    restoreVolume();
  }

  /** Mounts the volume again if it has failed or is not mounted. The node must be down. */
  public synchronized void restoreVolume() throws IOException {
    if (!exists()) {
      return;
    }
    boolean hasFailed;
    try (MountedFileSystem fileSystem = image.openFileSystem()) {
      hasFailed = fileSystem.getDevice().isFenced();
      if (hasFailed) {
        owner.suspendLogs();
        fileSystem.shutDown();
      }
    }
    if (hasFailed) {
      image.unmountImage();
      mountVolume();
    }
    Files.deleteIfExists(image.mountPoint().resolve(CANARY_NAME));
    owner.resumeLogs();
  }

  /** Makes everything that has been written to the volume durable. */
  public synchronized void syncFiles() throws IOException {
    try (MountedFileSystem fileSystem = image.openFileSystem()) {
      fileSystem.syncFiles();
    }
  }

  /**
   * Discards what the node has not synced, deletes its volatile files, and returns the evidence.
   * The node must be down.
   */
  public synchronized String discardUnsyncedWrites() throws IOException {
    restoreVolume();
    Path canary = image.mountPoint().resolve(CANARY_NAME);
    try (MountedFileSystem fileSystem = image.openFileSystem()) {
      preserveLogs();
      Files.writeString(canary, CANARY_TEXT);
      // The fence comes first, because a later agent can tell it from a working device.
      fileSystem.getDevice().fenceDevice();
      fileSystem.shutDown();
    }
    image.unmountImage();
    mountVolume();
    boolean hasCanarySurvived =
        Files.exists(canary) && Files.readString(canary).equals(CANARY_TEXT);
    restoreVolume();
    if (hasCanarySurvived) {
      throw new IOException("an unsynced file survived, because another program synced the volume");
    }
    for (Path file : owner.listVolatileFiles()) {
      Files.deleteIfExists(file);
    }
    return "its volume lost an unsynced file";
  }

  /** Syncs and closes the logs, which are evidence. Other files' dirty pages stay unwritten. */
  private void preserveLogs() throws IOException {
    for (Path file : owner.listLogFiles()) {
      if (file.normalize().startsWith(image.mountPoint()) && Files.isRegularFile(file)) {
        DurableFiles.syncPath(file);
      }
    }
    owner.suspendLogs();
  }

  /** Returns whether the node's own files leave little space. Never waits for another method. */
  public boolean isAlmostFull() {
    try {
      Optional<MountedFileSystem> mounted = image.findFileSystem();
      if (mounted.isEmpty()) {
        return false;
      }
      try (MountedFileSystem fileSystem = mounted.get()) {
        return fileSystem.measureFreeBytes() < byteCount / RESERVE_DIVISOR;
      }
    } catch (IOException _) {
      return false; // The volume has failed.
    }
  }

  /**
   * Unmounts the volume, and fails if its loop device remains. The node must be down.
   *
   * @param deleteData whether the image is deleted. Otherwise it only gives up its free space.
   */
  public synchronized void releaseVolume(boolean deleteData) throws IOException {
    if (image.isAttached()) {
      // A frozen file system without a mount can be thawed only through a new one.
      try (MountedFileSystem fileSystem = image.openFileSystem()) {
        fileSystem.thawWrites();
        if (!deleteData) {
          fileSystem.syncFiles();
          fileSystem.trimFreeSpace();
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot sync and trim {}: {}", image.file(), e.getMessage());
      }
    }
    image.unmountImage();
    image.awaitDetachment();
    if (deleteData) {
      DurableFiles.deleteRecursively(getImageDirectory());
    }
  }
}
