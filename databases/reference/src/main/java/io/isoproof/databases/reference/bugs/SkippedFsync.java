package io.isoproof.databases.reference.bugs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Makes fdatasync(2) return 0 and do nothing, in each thread that calls {@link #run}. Ratis has no
 * setting that omits the call, so this installs a seccomp filter. Thread-safe.
 */
final class SkippedFsync implements Runnable {
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;
  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_JUMP_IF_EQUAL = 0x15;
  private static final int BPF_RETURN = 0x06;
  private static final long SECCOMP_RET_ERRNO = 0x00050000;
  private static final long SECCOMP_RET_ALLOW = 0x7fff0000;
  private static final long FDATASYNC_NUMBER =
      System.getProperty("os.arch").equals("aarch64") ? 83 : 75;

  private final ThreadLocal<Boolean> isInstalled = ThreadLocal.withInitial(() -> false);
  private final MethodHandle prctl =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("prctl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  @Override
  public void run() {
    if (!isInstalled.get()) {
      installFilter();
      isInstalled.set(true);
    }
  }

  private void installFilter() {
    long[] instructions = {
      encodeInstruction(BPF_LOAD_WORD, 0, 0), // The system call's number.
      encodeInstruction(BPF_JUMP_IF_EQUAL, 1, FDATASYNC_NUMBER),
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_ERRNO), // With errno 0, which means success.
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_ALLOW)
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program = arena.allocate(JAVA_LONG, 2); // A struct sock_fprog.
      program.set(JAVA_SHORT, 0, (short) instructions.length);
      program.set(ADDRESS, Long.BYTES, arena.allocateFrom(JAVA_LONG, instructions));
      setThreadOption(PR_SET_NO_NEW_PRIVS, 1, 0);
      setThreadOption(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program.address());
    }
  }

  /** Returns a little-endian struct sock_filter. */
  private static long encodeInstruction(int code, long skippedCountIfFalse, long operand) {
    return code | skippedCountIfFalse << 24 | operand << 32;
  }

  private void setThreadOption(int option, long firstArgument, long secondArgument) {
    int result;
    try {
      result = (int) prctl.invokeExact(option, firstArgument, secondArgument, 0L, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call prctl", e);
    }
    if (result != 0) {
      throw new IllegalStateException(
          "skipped-fsync needs seccomp, but prctl(" + option + ") failed");
    }
  }
}
