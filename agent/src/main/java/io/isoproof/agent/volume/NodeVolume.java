package io.isoproof.agent.volume;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volume that holds one node's directory. Every method works after any interruption of another,
 * also in a later agent or after a reboot. It has at most one impairment. Thread-safe.
 */
public final class NodeVolume {
  private interface Action {
    void runAction() throws IOException;
  }

  private interface FileSystemAction {
    void runAction(MountedFileSystem fileSystem) throws IOException;
  }

  private interface FileSystemTest {
    boolean testFileSystem(MountedFileSystem fileSystem) throws IOException;
  }

  private record ActiveFault(long id, Impairment impairment) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeVolume.class);

  /** A volume with a smaller part free is almost full. */
  private static final int RESERVE_DIVISOR = 10;

  private final VolumeImage image;
  private final long byteCount;
  private final VolumeOwner owner;
  private final Lock lock = new ReentrantLock();

  /** Null in a later agent, which heals all faults. */
  private volatile @Nullable ActiveFault activeFault;

  /** Has no effect on the machine. {@code byteCount} is the size of a new {@code imageFile}. */
  public NodeVolume(Path imageFile, Path mountPoint, long byteCount, VolumeOwner owner) {
    image = new VolumeImage(imageFile, mountPoint);
    this.byteCount = byteCount;
    this.owner = owner;
  }

  private void runLocked(Action action) throws IOException {
    lock.lock();
    try {
      action.runAction();
    } finally {
      lock.unlock();
    }
  }

  /** Mounts the volume if needed, and runs {@code action}. Does nothing without an image. */
  private void useFileSystem(FileSystemAction action) throws IOException {
    runLocked(
        () -> {
          if (exists()) {
            try (MountedFileSystem fileSystem = image.openFileSystem()) {
              action.runAction(fileSystem);
            }
          }
        });
  }

  /** Returns false if the volume is busy, is not mounted, or cannot be examined. */
  private boolean testWithoutWaiting(FileSystemTest test) {
    if (!lock.tryLock()) {
      return false;
    }
    try (MountedFileSystem fileSystem = image.findFileSystem().orElse(null)) {
      return fileSystem != null && test.testFileSystem(fileSystem);
    } catch (IOException _) {
      return false;
    } finally {
      lock.unlock();
    }
  }

  public boolean exists() {
    return image.exists();
  }

  /** Returns the directory of the image, which no fault affects. */
  public Path getImageDirectory() {
    return Objects.requireNonNull(image.file().getParent());
  }

  /** Makes the files of an existing volume visible to this process. The node may be running. */
  public void mountVolume() throws IOException {
    useFileSystem(_ -> {});
  }

  /**
   * Mounts a working volume with reserved space. The node must be down.
   *
   * @param firstStart whether an existing volume is replaced with an empty one
   */
  public void prepareStart(boolean firstStart) throws IOException {
    runLocked(
        () -> {
          if (firstStart || !exists()) {
            releaseVolume(true);
            image.createImage(byteCount);
          }
          image.reserveSpace();
          restoreVolume();
        });
  }

  /** Removes any impairment, and mounts the volume again if needed. The node must be down. */
  public void restoreVolume() throws IOException {
    runLocked(
        () -> {
          if (hasFailed()) {
            owner.suspendLogs();
            useFileSystem(MountedFileSystem::shutDown);
            image.unmountImage();
          }
          removeAnyImpairment();
          useFileSystem(MountedFileSystem::deleteCanary);
          owner.resumeLogs();
        });
  }

  /** Returns whether the mounted device fails every read and write. */
  public boolean hasFailed() throws IOException {
    try (MountedFileSystem fileSystem = image.findFileSystem().orElse(null)) {
      return fileSystem != null && Impairment.FAILING.isPresentOn(fileSystem);
    }
  }

  /** Makes everything that has been written to the volume durable. */
  public void syncFiles() throws IOException {
    useFileSystem(MountedFileSystem::syncFiles);
  }

  /**
   * Discards what the node has not synced, and deletes its volatile files. The node must be down.
   *
   * @throws IOException also if an unsynced file survives
   */
  public void discardUnsyncedWrites() throws IOException {
    runLocked(
        () -> {
          requireImage();
          restoreVolume();
          // If the agent dies midway, no volatile file may describe writes that are lost.
          deleteVolatileFiles();
          preserveLogs();
          useFileSystem(
              fileSystem -> {
                fileSystem.writeCanary();
                // A later agent recognizes a fenced device, but not a file system that is shut
                // down.
                fileSystem.getDevice().fenceDevice();
                fileSystem.shutDown();
              });
          image.unmountImage();
          useFileSystem(
              fileSystem -> {
                if (fileSystem.hasCanary()) {
                  throw new IOException("another program synced its volume at the same time");
                }
              });
          restoreVolume();
          deleteVolatileFiles(); // The first deletion of a file on the volume was not synced.
        });
  }

  private void deleteVolatileFiles() throws IOException {
    for (Path file : owner.listVolatileFiles()) {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Describes a file that one of {@code processes} has open for writing, and that is neither on the
   * volume nor declared as a log or as volatile. No fault would affect data in that file.
   */
  public Optional<String> findOutsideFile(List<ProcessEntry> processes) throws IOException {
    Object deviceId = Files.getAttribute(image.mountPoint(), "unix:dev");
    List<OpenFile> outsideFiles =
        processes.stream()
            .flatMap(process -> OpenFile.listWritableFiles(process).stream())
            .filter(file -> !deviceId.equals(file.deviceId()))
            .toList();
    List<Path> declaredFiles = new ArrayList<>(owner.listLogFiles());
    declaredFiles.addAll(owner.listVolatileFiles());
    return outsideFiles.stream()
        .filter(file -> declaredFiles.stream().noneMatch(file::isSameFile))
        .findFirst()
        .map(
            file ->
                "process %s writes to %s, which is outside the node's directory, where no power loss or disk fault reaches it. Move it into that directory or, if it holds no data, list it in log-files or volatile-files"
                    .formatted(file.process().formatIdAndName(), file.path()));
  }

  private void requireImage() throws IOException {
    if (!exists()) {
      throw new IOException(image.file() + " does not exist");
    }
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

  /** Fails if another fault has an impairment on this volume. */
  public void impairVolume(long faultId, Impairment impairment) throws IOException {
    requireImage();
    useFileSystem(
        fileSystem -> {
          if (activeFault != null || hasFailed()) {
            throw new IOException("its volume has another disk fault");
          }
          activeFault = new ActiveFault(faultId, impairment);
          if (impairment == Impairment.FAILING) {
            preserveLogs();
          }
          impairment.applyTo(fileSystem);
        });
  }

  public boolean isImpairedByOtherFault(long faultId) {
    ActiveFault fault = activeFault;
    return fault != null && fault.id() != faultId;
  }

  /** Returns what has ended the impairment of {@code faultId}, if that is certain. Never waits. */
  public Optional<String> findEndOfImpairment(long faultId) {
    Path node = image.mountPoint().getFileName();
    if (activeFault == null || isImpairedByOtherFault(faultId)) {
      return Optional.of(node + " was killed, stopped or started");
    }
    return testWithoutWaiting(
            fileSystem -> {
              ActiveFault fault = activeFault;
              return fault != null && !fault.impairment().isPresentOn(fileSystem);
            })
        ? Optional.of("another program repaired the volume of " + node)
        : Optional.empty();
  }

  /** Removes a freeze or a lack of space, unless it is another fault's. */
  public void removeImpairment(long faultId) throws IOException {
    runLocked(
        () -> {
          if (!isImpairedByOtherFault(faultId)) {
            removeAnyImpairment();
          }
        });
  }

  /** Removes a freeze or a lack of space. A failed device stays. */
  public void removeAnyImpairment() throws IOException {
    runLocked(
        () -> {
          useFileSystem(Impairment::removeFrom);
          if (!hasFailed()) {
            activeFault = null;
            owner.resumeLogs();
          }
        });
  }

  /** Removes a freeze, under which not even SIGKILL ends a process that writes. */
  public void thawVolume() throws IOException {
    useFileSystem(
        fileSystem -> {
          if (fileSystem.thawWrites()) {
            activeFault = null;
          }
        });
  }

  /** Returns whether the node's own files leave little space. Waits while the volume is busy. */
  public boolean isAlmostFull() {
    lock.lock();
    try {
      return pollAlmostFull();
    } finally {
      lock.unlock();
    }
  }

  /** As {@link #isAlmostFull}, but returns false instead of waiting. */
  public boolean pollAlmostFull() {
    return testWithoutWaiting(
        fileSystem ->
            fileSystem.measureFreeBytes() < byteCount / RESERVE_DIVISOR
                && !Impairment.FULL.isPresentOn(fileSystem)
                && !Impairment.FAILING.isPresentOn(fileSystem));
  }

  /** Gives up the reserved space that holds no data. The node must be down. A failure is logged. */
  public void trimVolume() {
    try {
      restoreVolume();
      syncFiles();
      useFileSystem(MountedFileSystem::trimFreeSpace);
    } catch (IOException e) {
      LOGGER.warn("Cannot trim {}: {}", image.file(), e.getMessage());
    }
  }

  /** Releases the volume and mounts it again, and returns what failed. The node must be down. */
  public Optional<String> findReleaseProblem() throws IOException {
    owner.suspendLogs();
    try {
      releaseVolume(false);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } finally {
      restoreVolume();
    }
  }

  /** Unmounts the volume, and fails if its loop device remains. The node must be down. */
  public void releaseVolume(boolean deleteImage) throws IOException {
    runLocked(
        () -> {
          try {
            if (image.isAttached()) {
              // A frozen file system without a mount can be thawed only through a new one.
              restoreVolume();
              syncFiles();
            }
          } catch (IOException e) {
            LOGGER.warn("Cannot restore {}: {}", image.file(), e.getMessage());
          }
          image.unmountImage();
          image.awaitDetachment();
          if (deleteImage) {
            DurableFiles.deleteRecursively(getImageDirectory());
          }
        });
  }
}
