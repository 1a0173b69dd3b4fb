package io.isoproof.agent.volume;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An open file descriptor, for the system calls that Java lacks. */
record NativeFile(Path path, int descriptor) implements Closeable {
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;

  static NativeFile openForReading(Path path) throws ErrnoException {
    return openFile(path, O_CLOEXEC);
  }

  static NativeFile openForWriting(Path path) throws ErrnoException {
    return openFile(path, O_CLOEXEC | O_RDWR);
  }

  private static NativeFile openFile(Path path, int flags) throws ErrnoException {
    return new NativeFile(path, CLibrary.callFunction("open " + path, "open", path, flags));
  }

  /** Calls ioctl(2). In an error message, {@code verb} precedes the path. */
  int sendRequest(String verb, long request, Object argument) throws ErrnoException {
    return CLibrary.callFunction(verb + " " + path, "ioctl", descriptor, request, argument);
  }

  /** Calls fallocate(2), which extends the file if needed and keeps its content. */
  void allocateSpace(long offset, long byteCount) throws ErrnoException {
    CLibrary.callFunction(
        "reserve %d bytes for %s".formatted(byteCount, path),
        "fallocate",
        descriptor,
        0,
        offset,
        byteCount);
  }

  void syncFileSystem() throws ErrnoException {
    CLibrary.callFunction("sync the file system of " + path, "syncfs", descriptor);
  }

  /** Returns a path of the open file, whatever has been mounted on {@code path} since. */
  Path resolveOpenFile() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  long readDeviceId() throws IOException {
    return (Long) Files.getAttribute(resolveOpenFile(), "unix:dev");
  }

  @Override
  public void close() throws ErrnoException {
    CLibrary.callFunction("close " + path, "close", descriptor);
  }
}
