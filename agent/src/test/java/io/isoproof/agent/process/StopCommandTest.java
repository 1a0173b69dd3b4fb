package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopCommandTest {
  @TempDir Path directory;

  /** Otherwise a slow stop would count as the lateness of its restart fault. */
  @Test
  void exitRequestIsReportedBeforeTheStopCommandRuns() throws IOException {
    Process service = new ProcessBuilder("sleep", "600").start();
    try {
      ProcessTree tree = ProcessTree.identify(service.pid(), UUID.randomUUID().toString());
      var incarnation = new Incarnation(tree, Signal.TERM, true, directory.toString(), null);
      List<String> stopCommand = List.of("sh", "-c", "touch stopped; kill " + service.pid());
      List<Boolean> hasCommandRun = new ArrayList<>();

      new CleanStop("n1", incarnation, stopCommand, null, List::of, directory.resolve("log"))
          .stopProcess(
              Role.NODE,
              Duration.ofMinutes(1),
              () -> hasCommandRun.add(directory.resolve("stopped").toFile().exists()));

      assertThat(hasCommandRun).containsExactly(false);
      assertThat(directory.resolve("stopped")).exists();
    } finally {
      service.destroyForcibly();
    }
  }
}
