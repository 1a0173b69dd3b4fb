package io.isoproof.recorder;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of work that shares a single core with a recorder's acknowledgements or a
 * checker's verdict. With more cores the methods do nothing, because a lower priority gained
 * nothing there and can starve the work (journal/recorder-latency.md). A failure costs only
 * latency, so it is logged.
 */
public final class CpuPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuPriority.class);

  public static final boolean HAS_ONE_CORE = Runtime.getRuntime().availableProcessors() == 1;

  /** A tenth of the default scheduling weight. */
  static final int BACKGROUND_NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int CALLER_ID = 0;

  private CpuPriority() {}

  public static void lowerCurrentThread() {
    if (HAS_ONE_CORE) {
      setThreadNiceValue(CALLER_ID, BACKGROUND_NICE_VALUE);
    }
  }

  public static void lowerCompilerThreads() {
    if (HAS_ONE_CORE) {
      setNiceValues("Compiler", BACKGROUND_NICE_VALUE);
    }
  }

  /** Lowers only the optimizing compiler, so that new code still leaves the interpreter soon. */
  public static void lowerOptimizingCompiler() {
    if (HAS_ONE_CORE) {
      setNiceValues("C2 Compiler", BACKGROUND_NICE_VALUE);
    }
  }

  private static void setNiceValues(String nameSubstring, int niceValue) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (readThreadName(thread).contains(nameSubstring)) {
          setThreadNiceValue(Integer.parseInt(thread.getFileName().toString()), niceValue);
        }
      }
    } catch (IOException e) {
      LOGGER.info("Cannot list the threads to set their priority: {}", e.toString());
    }
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"), ISO_8859_1);
    } catch (IOException _) {
      return ""; // The thread has ended.
    }
  }

  private static void setThreadNiceValue(int threadId, int niceValue) {
    if (callFunction("setpriority", PRIO_PROCESS, threadId, niceValue) != 0) {
      LOGGER.debug("Cannot set the nice value of thread {} to {}", threadId, niceValue);
    }
  }

  /** Calls a C function whose parameters and result are all of type int. */
  private static int callFunction(String name, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor descriptor =
        FunctionDescriptor.of(
            JAVA_INT, Collections.nCopies(arguments.length, JAVA_INT).toArray(MemoryLayout[]::new));
    try {
      return (int)
          linker
              .downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + name, e);
    }
  }
}
