package io.isoproof.agent.monitor;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The C library's functions for a monitor, on x86-64 and AArch64 Linux. {@link ProcessBuilder} is
 * no alternative, because its own thread would reap the child. Not thread-safe.
 */
final class SystemCalls {
  /** {@code exitCode} is 128 plus the number for a signal. */
  record ReapedChild(long pid, int exitCode) {}

  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int POSIX_SPAWN_SETSIGDEF = 4;
  private static final int POSIX_SPAWN_SETSIGMASK = 8;
  private static final int EINTR = 4;

  /** Exceeds the sizes of posix_spawnattr_t and sigset_t. */
  private static final int STRUCTURE_BYTES = 1024;

  private static final int ARGUMENT_COUNT = 6;

  /** One handle serves all functions, because each further signature takes time and memory. */
  private final MethodHandle function =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"));

  private final MemorySegment errno = Arena.global().allocate(Linker.Option.captureStateLayout());
  private final MemorySegment result = Arena.global().allocate(JAVA_INT);
  private final long spawnAttributes = createSpawnAttributes();

  private int callFunction(String name, long... arguments) {
    MemorySegment address = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    long[] all = Arrays.copyOf(arguments, ARGUMENT_COUNT);
    try {
      return (int)
          function.invokeExact(address, errno, all[0], all[1], all[2], all[3], all[4], all[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + name, e);
    }
  }

  void becomeSubreaper() throws IOException {
    if (callFunction("prctl", PR_SET_CHILD_SUBREAPER, 1) != 0) {
      throw new IOException("PR_SET_CHILD_SUBREAPER failed with errno " + errno.get(JAVA_INT, 0));
    }
  }

  /** A child would otherwise inherit the signals that the JVM blocks or that a shell ignores. */
  private long createSpawnAttributes() {
    long attributes = Arena.global().allocate(STRUCTURE_BYTES, Long.BYTES).address();
    long signals = Arena.global().allocate(STRUCTURE_BYTES, Long.BYTES).address();
    callFunction("posix_spawnattr_init", attributes);
    callFunction("posix_spawnattr_setsigmask", attributes, signals);
    callFunction("sigfillset", signals);
    callFunction("posix_spawnattr_setsigdefault", attributes, signals);
    callFunction(
        "posix_spawnattr_setflags", attributes, POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);
    return attributes;
  }

  /** Starts a child that inherits only the standard descriptors, and returns its process ID. */
  long spawnProcess(List<String> arguments, List<String> environment) throws IOException {
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      if (Integer.parseInt(name) > 2) {
        callFunction("fcntl", Integer.parseInt(name), F_SETFD, FD_CLOEXEC);
      }
    }
    MemorySegment argumentArray = allocateStrings(arguments);
    int error =
        callFunction(
            "posix_spawnp",
            result.address(),
            argumentArray.get(JAVA_LONG, 0),
            0,
            spawnAttributes,
            argumentArray.address(),
            allocateStrings(environment).address());
    if (error != 0) {
      throw new IOException("Cannot run " + arguments.getFirst() + ": errno " + error);
    }
    return result.get(JAVA_INT, 0);
  }

  /** Returns a null-terminated array of C strings. */
  private static MemorySegment allocateStrings(List<String> strings) {
    MemorySegment array = Arena.global().allocate(JAVA_LONG, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      long address = Arena.global().allocateFrom(strings.get(index)).address();
      array.set(JAVA_LONG, (long) index * Long.BYTES, address);
    }
    return array;
  }

  /** Waits for a child's exit. Returns null once there is no child. */
  @Nullable ReapedChild reapChild() {
    int pid;
    do {
      pid = callFunction("waitpid", -1, result.address());
    } while (pid < 0 && errno.get(JAVA_INT, 0) == EINTR);
    int status = result.get(JAVA_INT, 0);
    int signal = status & 0x7f;
    return pid < 0 ? null : new ReapedChild(pid, signal == 0 ? (status >> 8) & 0xff : 128 + signal);
  }
}
