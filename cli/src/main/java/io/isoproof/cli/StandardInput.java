package io.isoproof.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Opens standard input for bulk reading. */
final class StandardInput {
  private static final int FILE_DESCRIPTOR = 0;
  private static final int F_SETPIPE_SZ = 1031;

  /** Linux's default limit for an unprivileged process. */
  private static final int PIPE_BYTES = 1 << 20;

  private StandardInput() {}

  static InputStream openStream() {
    if (System.getProperty("os.name").equals("Linux")) {
      enlargePipe();
    }
    return new FileInputStream(FileDescriptor.in);
  }

  /**
   * With the default capacity of 64 KiB, writer and reader alternate and wait for each other's
   * wake-up. The call has no effect, and its result does not matter, if the input is not a pipe.
   */
  private static void enlargePipe() {
    Linker linker = Linker.nativeLinker();
    MethodHandle fcntl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fcntl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    try {
      int _ = (int) fcntl.invokeExact(FILE_DESCRIPTOR, F_SETPIPE_SZ, PIPE_BYTES);
    } catch (Throwable throwable) {
      throw new IllegalStateException("cannot call fcntl", throwable);
    }
  }
}
