package io.isoproof.agent.volume;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import io.isoproof.core.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An open loop device that is known to be attached to a given image. The kernel detaches it once it
 * is neither open nor mounted, so its number cannot pass to another file while this object is open.
 */
final class LoopDevice implements Closeable {
  static final Path CONTROL_FILE = Path.of("/dev/loop-control");

  private static final long LOOP_SET_STATUS64 = 0x4C04;
  private static final long LOOP_GET_STATUS64 = 0x4C05;
  private static final long LOOP_CONFIGURE = 0x4C0A;
  private static final long LOOP_CTL_GET_FREE = 0x4C82;
  private static final int LO_FLAGS_AUTOCLEAR = 4;

  // The layouts of struct loop_info64, and of struct loop_config, which contains it.
  private static final int STATUS_BYTES = 232;
  private static final int DEVICE_OFFSET = 0;
  private static final int INODE_OFFSET = 8;
  private static final int SIZE_LIMIT_OFFSET = 32;
  private static final int FLAGS_OFFSET = 52;
  private static final int CONFIGURATION_BYTES = 304;
  private static final int STATUS_OFFSET = 8;

  /** Less than one block of the file system. Some kernels check no bounds at a size of 0. */
  private static final long FENCED_BYTES = 512;

  private final NativeFile file;

  private LoopDevice(NativeFile file) {
    this.file = file;
  }

  /** Attaches a free device to {@code image}. */
  static LoopDevice attachDevice(Path image) throws IOException {
    try (NativeFile control = NativeFile.openForWriting(CONTROL_FILE);
        NativeFile backingFile = NativeFile.openForWriting(image);
        Arena arena = Arena.ofConfined()) {
      MemorySegment configuration = arena.allocate(CONFIGURATION_BYTES, Long.BYTES);
      configuration.set(JAVA_INT, 0, backingFile.descriptor());
      configuration.set(JAVA_INT, STATUS_OFFSET + FLAGS_OFFSET, LO_FLAGS_AUTOCLEAR);
      while (true) {
        int number = control.sendRequest("get a free device from", LOOP_CTL_GET_FREE, 0);
        try (NativeFile device = NativeFile.openForWriting(Path.of("/dev/loop" + number))) {
          device.sendRequest("configure", LOOP_CONFIGURE, configuration);
          // Some kernels refuse to mount a device that is open for writing.
          return new LoopDevice(NativeFile.openForReading(device.path()));
        } catch (ErrnoException e) {
          e.rethrowUnless(CLibrary.EBUSY); // Another process has taken the device.
        }
      }
    }
  }

  /** Returns the devices of {@code image}, in any mount namespace. */
  static List<Path> listDevices(Path image) throws IOException {
    List<Path> devices = new ArrayList<>();
    for (Path directory : DurableFiles.listDirectory(Path.of("/sys/block"))) {
      Path path = resolveDevice(directory);
      if (hasBackingFileName(directory, image)) {
        Optional<LoopDevice> device = openDevice(path, image);
        if (device.isPresent()) {
          device.get().close();
          devices.add(path);
        }
      }
    }
    return devices;
  }

  private static Path resolveDevice(Path sysfsDirectory) {
    return Path.of("/dev").resolve(sysfsDirectory.getFileName());
  }

  /** The rest of the path depends on the mount namespace. */
  private static boolean hasBackingFileName(Path sysfsDirectory, Path image) {
    try {
      return Files.readString(sysfsDirectory.resolve("loop/backing_file"))
          .endsWith("/" + image.getFileName() + "\n");
    } catch (IOException _) {
      return false; // It is no loop device, or has no file.
    }
  }

  /** Opens the device with {@code deviceId}, if it is a loop device of {@code image}. */
  static Optional<LoopDevice> openDevice(long deviceId, Path image) throws IOException {
    long major = (deviceId >> 8) & 0xfff;
    long minor = (deviceId & 0xff) | ((deviceId >> 12) & 0xffffff00L);
    Path directory = Path.of("/sys/dev/block", major + ":" + minor);
    return hasBackingFileName(directory, image)
        ? openDevice(resolveDevice(directory.toRealPath()), image)
        : Optional.empty();
  }

  /** Opens {@code path}, if its backing file has the device and the inode of {@code image}. */
  static Optional<LoopDevice> openDevice(Path path, Path image) throws IOException {
    if (!Files.exists(image)) {
      return Optional.empty();
    }
    LoopDevice device = null;
    try (Arena arena = Arena.ofConfined()) {
      device = new LoopDevice(NativeFile.openForReading(path));
      MemorySegment status = device.readStatus(arena);
      if (status.get(JAVA_LONG, DEVICE_OFFSET) == (Long) Files.getAttribute(image, "unix:dev")
          && status.get(JAVA_LONG, INODE_OFFSET) == (Long) Files.getAttribute(image, "unix:ino")) {
        Optional<LoopDevice> result = Optional.of(device);
        device = null;
        return result;
      }
    } catch (ErrnoException e) {
      e.rethrowUnless(CLibrary.ENXIO); // The device has just been detached.
    } finally {
      if (device != null) {
        device.close();
      }
    }
    return Optional.empty();
  }

  private MemorySegment readStatus(Arena arena) throws ErrnoException {
    MemorySegment status = arena.allocate(STATUS_BYTES, Long.BYTES);
    file.sendRequest("read the status of", LOOP_GET_STATUS64, status);
    return status;
  }

  Path getPath() {
    return file.path();
  }

  /** Makes every later read and write fail, so that this device never changes the image again. */
  void fenceDevice() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = readStatus(arena);
      status.set(JAVA_LONG, SIZE_LIMIT_OFFSET, FENCED_BYTES);
      file.sendRequest("shrink", LOOP_SET_STATUS64, status);
    }
  }

  boolean isFenced() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return readStatus(arena).get(JAVA_LONG, SIZE_LIMIT_OFFSET) != 0;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
