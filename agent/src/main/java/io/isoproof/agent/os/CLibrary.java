package io.isoproof.agent.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls functions of the C library that set errno, on x86-64 and AArch64 Linux. Thread-safe. */
public final class CLibrary {
  public static final int EPERM = 1;
  public static final int ENXIO = 6;
  public static final int EBUSY = 16;
  public static final int EINVAL = 22;
  public static final int ENOSPC = 28;

  /** A function has returned a negative result, or the kernel has answered with an error. */
  public static final class ErrnoException extends IOException {
    private static final long serialVersionUID = 1;

    private final int errno;

    public ErrnoException(String operation, int errno) {
      super("cannot " + operation + ": " + describeErrno(errno));
      this.errno = errno;
    }

    /** Throws this exception, unless it has {@code expectedErrno}. */
    public void rethrowUnless(int expectedErrno) throws ErrnoException {
      if (errno != expectedErrno) {
        throw this;
      }
    }
  }

  private static final int EINTR = 4;
  private static final int ARGUMENT_COUNT = 5;
  private static final Map<String, MemorySegment> ADDRESSES = new ConcurrentHashMap<>();

  /** Both platforms pass variadic integers like fixed ones, so one handle serves all functions. */
  private static final MethodHandle FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"),
              Linker.Option.firstVariadicArg(2));

  private static final MethodHandle STRERROR =
      Linker.nativeLinker()
          .downcallHandle(findFunction("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private CLibrary() {}

  private static MemorySegment findFunction(String name) {
    return ADDRESSES.computeIfAbsent(name, Linker.nativeLinker().defaultLookup()::findOrThrow);
  }

  /**
   * Returns the result of function {@code name}.
   *
   * @param operation follows "cannot" in the error message
   * @param arguments numbers, memory segments, and objects that are passed as strings
   */
  public static int callFunction(String operation, String name, Object... arguments)
      throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      long[] values = new long[ARGUMENT_COUNT];
      for (int index = 0; index < arguments.length; index++) {
        values[index] =
            switch (arguments[index]) {
              case Number number -> number.longValue();
              case MemorySegment segment -> segment.address();
              case Object text -> arena.allocateFrom(text.toString()).address();
            };
      }
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      while (true) {
        int result = invokeFunction(name, errno, values);
        if (result >= 0) {
          return result;
        }
        if (errno.get(JAVA_INT, 0) != EINTR) {
          throw new ErrnoException(operation, errno.get(JAVA_INT, 0));
        }
      }
    }
  }

  private static int invokeFunction(String name, MemorySegment errno, long[] values) {
    try {
      return (int)
          FUNCTION.invokeExact(
              findFunction(name), errno, values[0], values[1], values[2], values[3], values[4]);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + name, e);
    }
  }

  private static String describeErrno(int errno) {
    try {
      return ((MemorySegment) STRERROR.invokeExact(errno)).reinterpret(Long.MAX_VALUE).getString(0);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call strerror(" + errno + ")", e);
    }
  }
}
