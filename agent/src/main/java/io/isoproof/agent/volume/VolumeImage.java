package io.isoproof.agent.volume;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * An ext4 image and its mount point. All state is the kernel's, so any process can continue what
 * another has left half done. At most one device that is not fenced is attached to the image,
 * because two file systems would corrupt it. Not thread-safe.
 */
record VolumeImage(Path file, Path mountPoint) {
  private static final int MS_NOSUID = 2;
  private static final int MS_NODEV = 4;
  private static final int MS_NOATIME = 1024;
  private static final int MNT_DETACH = 2;

  /** Nothing is flushed unasked, and a flush reaches the machine's disk. */
  private static final String MOUNT_OPTIONS =
      "barrier,nodiscard,noinit_itable,noauto_da_alloc,commit=300,errors=remount-ro";

  private static final Set<String> COPY_ON_WRITE_TYPES = Set.of("bcachefs", "btrfs", "zfs");
  private static final Duration DETACH_TIMEOUT = Duration.ofSeconds(5);

  boolean exists() {
    return Files.exists(file);
  }

  /** Creates an empty file system of {@code byteCount} bytes, with all of its space reserved. */
  void createImage(long byteCount) throws IOException {
    Path directory = Files.createDirectories(Objects.requireNonNull(file.getParent()));
    String hostType = Files.getFileStore(directory).type();
    if (COPY_ON_WRITE_TYPES.contains(hostType)) {
      throw createRefusal(
          "%s is on %s, which cannot reserve space for a volume. Use a directory on ext4, XFS or tmpfs"
              .formatted(directory, hostType));
    }
    requireFreeSpace(directory, byteCount);
    Path newFile = Path.of(file + ".tmp");
    Files.deleteIfExists(newFile);
    try {
      Files.createFile(
          newFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try (RandomAccessFile content = new RandomAccessFile(newFile.toFile(), "rw")) {
        content.setLength(byteCount);
      }
      Commands.runCommand(
          List.of(
              Commands.requireProgram("mkfs.ext4", "e2fsprogs"),
              "-q",
              "-b4096",
              "-m0",
              "-Elazy_itable_init=1,lazy_journal_init=1,nodiscard",
              newFile.toAbsolutePath().toString()));
      reserveSpace(newFile); // mkfs.ext4 would make holes in an earlier reservation.
      DurableFiles.syncPath(newFile);
      Files.move(newFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(newFile);
    }
    DurableFiles.syncPath(directory);
    DurableFiles.syncPath(Objects.requireNonNull(directory.getParent()));
  }

  /** Fills the holes of the image, so that no write to it needs free space on the machine. */
  void reserveSpace() throws IOException {
    reserveSpace(file);
  }

  /** An allocation that fails takes all free space first, so the nodes check it one at a time. */
  private static synchronized void reserveSpace(Path image) throws IOException {
    String blockCount = Commands.runCommand(List.of("stat", "-c%b", "--", image.toString()));
    long missingBytes = Files.size(image) - Long.parseLong(blockCount) * 512;
    requireFreeSpace(Objects.requireNonNull(image.getParent()), missingBytes);
    try (NativeFile content = NativeFile.openForWriting(image)) {
      content.allocateSpace(0, Files.size(image));
    } catch (ErrnoException e) {
      if (missingBytes > 0) { // A full XFS refuses even a range that is allocated.
        throw e;
      }
    }
  }

  private static void requireFreeSpace(Path directory, long byteCount) throws IOException {
    long freeBytes = directory.toFile().getUsableSpace();
    if (freeBytes < byteCount) {
      throw createRefusal(
          "its volume needs %d MiB in %s, where %d MiB are free. Free some space, or lower database.volume-size"
              .formatted(byteCount >> 20, directory, freeBytes >> 20));
    }
  }

  private static IOException createRefusal(String message) {
    return new RequestFailedException(RequestFailedException.Reason.INVALID_DECLARATION, message);
  }

  /** Opens the file system, if it is mounted in this mount namespace. */
  Optional<MountedFileSystem> findFileSystem() throws IOException {
    return MountedFileSystem.openFileSystem(mountPoint, file);
  }

  /** Opens the file system, and mounts it first if it is not mounted. */
  MountedFileSystem openFileSystem() throws IOException {
    Optional<MountedFileSystem> mounted = findFileSystem();
    if (mounted.isPresent()) {
      return mounted.get();
    }
    Files.createDirectories(mountPoint);
    try (LoopDevice device = openWorkingDevice()) {
      CLibrary.callFunction(
          "mount %s on %s".formatted(file, mountPoint),
          "mount",
          device.getPath(),
          mountPoint,
          "ext4",
          MS_NOSUID | MS_NODEV | MS_NOATIME,
          MOUNT_OPTIONS);
    }
    return findFileSystem()
        .orElseThrow(() -> new IOException(mountPoint + " is not on a loop device of " + file));
  }

  /** Another mount namespace, or a freeze, may keep a device. Its file system is then shared. */
  private LoopDevice openWorkingDevice() throws IOException {
    for (Path path : LoopDevice.listDevices(file)) {
      Optional<LoopDevice> device = LoopDevice.openDevice(path, file);
      if (device.isPresent()) {
        if (!device.get().isFenced()) {
          return device.get();
        }
        device.get().close();
      }
    }
    return LoopDevice.attachDevice(file);
  }

  /** Removes the mount at once. Its device stays until the last open file on it is closed. */
  void unmountImage() throws IOException {
    Optional<MountedFileSystem> mounted = findFileSystem();
    if (mounted.isPresent()) {
      try (MountedFileSystem fileSystem = mounted.get()) {
        fileSystem.thawWrites(); // A frozen file system would outlive its mounts.
        CLibrary.callFunction("unmount " + mountPoint, "umount2", mountPoint, MNT_DETACH);
      }
    }
    // This removes the copies of the mount in other namespaces. It fails if the directory has
    // files.
    var _ = mountPoint.toFile().delete();
  }

  boolean isAttached() throws IOException {
    return !LoopDevice.listDevices(file).isEmpty();
  }

  /** Fails unless all devices of the unmounted image are detached soon. */
  void awaitDetachment() throws IOException {
    if (!Polling.waitUntil(DETACH_TIMEOUT, () -> !isAttached())) {
      throw new IOException(
          "%s is still attached to %s, because a process has a file on it open. Close that file first: 'fuser --mount DEVICE' lists the process"
              .formatted(file, LoopDevice.listDevices(file)));
    }
  }
}
