package io.isoproof.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuPriorityTest {
  /** Runs in a JVM of its own, and exits with the increase of its main thread's nice value. */
  static final class Probe {
    private Probe() {}

    public static void main(String[] arguments) throws IOException {
      int initialValue = readNiceValue();
      switch (arguments[0]) {
        case "thread" -> CpuPriority.lowerCurrentThread();
        default -> CpuPriority.lowerCompilerThreads();
      }
      System.exit(readNiceValue() - initialValue);
    }
  }

  @ParameterizedTest
  @CsvSource({"thread,1,true", "compilers,1,false", "thread,2,false"})
  void lowersOnlyTheSelectedThreadsAndOnlyOnOneCore(String scope, int coreCount, boolean isLowered)
      throws Exception {
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=" + coreCount,
                "-cp",
                System.getProperty("java.class.path"),
                Probe.class.getName(),
                scope)
            .start();

    int fullIncrease = Math.max(0, CpuPriority.BACKGROUND_NICE_VALUE - readNiceValue());
    assertThat(probe.waitFor()).isEqualTo(isLowered ? fullIncrease : 0);
  }

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
