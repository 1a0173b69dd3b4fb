package io.isoproof.systemtests.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.benchmarks.recording.RecordingBenchmark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class OneCoreRecorderTest {
  /**
   * The benchmark fails if the checker exits, or if the history differs from the clients' record.
   */
  @Test
  void recordsEveryOperationWithTlsWhileTheLiveCheckerSharesItsCore() throws IOException {
    int exitCode =
        new CommandLine(new RecordingBenchmark())
            .execute(
                "--recorders=1",
                "--first-core=" + readFirstAllowedCore(),
                "--tls",
                "--live-checker",
                "--streams=1",
                "--rate=10000",
                "--warmup-seconds=0",
                "--seconds=10");

    assertThat(exitCode).isZero();
  }

  private static String readFirstAllowedCore() throws IOException {
    return Files.readString(Path.of("/proc/self/status"))
        .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
  }
}
