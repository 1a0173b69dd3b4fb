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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Reads the exit codes of other processes' children. Since Linux 6.15, a pidfd keeps the code after
 * the parent has reaped its process. On earlier kernels only a zombie has one. Not thread-safe.
 */
public final class ExitCodeReader implements AutoCloseable {
  private static final long PIDFD_OPEN = 434;
  private static final long PIDFD_GET_INFO = 0xC040FF0BL;
  private static final long PIDFD_INFO_EXIT = 1 << 3;

  /** The size of struct pidfd_info, which starts with a mask of its valid fields. */
  private static final int INFO_BYTES = 64;

  private static final int EXIT_CODE_OFFSET = 60;
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(1);

  /** Is linked on its first use, which most stops do not need. */
  private static final class Libc {
    static final MethodHandle SYSCALL =
        linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    static final MethodHandle IOCTL =
        linkFunction(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle CLOSE =
        linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    static MethodHandle linkFunction(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    static int callFunction(MethodHandle function, Object... arguments) {
      try {
        return ((Number) function.invokeWithArguments(arguments)).intValue();
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot call libc with " + List.of(arguments), e);
      }
    }
  }

  private final Map<ProcessEntry, Integer> descriptors = new HashMap<>();
  private final Map<ProcessEntry, Integer> knownCodes = new HashMap<>();

  public static boolean isSupportedByKernel() {
    String[] version = System.getProperty("os.version").split("\\D", -1);
    return Integer.parseInt(version[0]) * 1_000 + Integer.parseInt(version[1]) >= 6_015;
  }

  /** Keeps the codes of {@code processes}, which must not have exited yet, if the kernel can. */
  public void watchProcesses(List<ProcessEntry> processes) {
    for (ProcessEntry process : processes) {
      if (!descriptors.containsKey(process) && process.isAlive()) {
        int descriptor = Libc.callFunction(Libc.SYSCALL, PIDFD_OPEN, process.pid(), 0L);
        if (descriptor >= 0) {
          descriptors.put(process, descriptor);
        }
      }
    }
  }

  /** Returns those codes of {@code processes} that {@link #readExitCode} knows. */
  public List<Integer> readExitCodes(List<ProcessEntry> processes) throws IOException {
    List<Integer> codes = new ArrayList<>();
    for (ProcessEntry process : processes) {
      readExitCode(process).ifPresent(codes::add);
    }
    return codes;
  }

  /**
   * Returns the code that a shell would report, or empty if it is unknown or the process runs. A
   * code that was read once stays known.
   */
  public OptionalInt readExitCode(ProcessEntry process) throws IOException {
    Integer knownCode = knownCodes.get(process);
    OptionalInt code = knownCode == null ? queryKernel(process) : OptionalInt.of(knownCode);
    code.ifPresent(value -> knownCodes.put(process, value));
    return code;
  }

  private OptionalInt queryKernel(ProcessEntry process) throws IOException {
    if (process.isAlive()) {
      return OptionalInt.empty();
    }
    OptionalInt zombieCode = process.readZombieExitCode();
    Integer descriptor = descriptors.get(process);
    if (zombieCode.isPresent() || descriptor == null) {
      return zombieCode;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      // While a process is being reaped, the call succeeds without the code.
      Polling.waitUntil(REAP_TIMEOUT, () -> !readInfo(descriptor, info) || hasExitCode(info));
      return readInfo(descriptor, info) && hasExitCode(info)
          ? OptionalInt.of(decodeWaitStatus(info.get(JAVA_INT, EXIT_CODE_OFFSET)))
          : OptionalInt.empty();
    }
  }

  private static boolean readInfo(int descriptor, MemorySegment info) {
    info.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
    return Libc.callFunction(Libc.IOCTL, descriptor, PIDFD_GET_INFO, info) == 0;
  }

  private static boolean hasExitCode(MemorySegment info) {
    return (info.get(JAVA_LONG, 0) & PIDFD_INFO_EXIT) != 0;
  }

  /** Returns the code that a shell reports for {@code status} of waitpid(2). */
  static int decodeWaitStatus(int status) {
    int signalNumber = status & 0x7f;
    return signalNumber == 0 ? status >> 8 : 128 + signalNumber;
  }

  @Override
  public void close() {
    descriptors.values().forEach(descriptor -> Libc.callFunction(Libc.CLOSE, descriptor));
    descriptors.clear();
  }
}
