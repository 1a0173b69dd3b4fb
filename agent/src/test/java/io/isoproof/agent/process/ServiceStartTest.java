package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.NodeCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServiceStartTest {
  @Test
  void outputOfAFailingProcessIdCommandIsRedacted(@TempDir Path directory) {
    var command =
        new NodeCommand.Service(
            List.of("true"),
            List.of("true"),
            List.of("sh", "-c", "echo denied hunter2; exit 1"),
            List.of());
    var start =
        new ServiceStart("n1", command, directory, text -> text.replace("hunter2", "[redacted]"));

    assertThatThrownBy(
            () ->
                start.startService(UUID.randomUUID().toString(), directory.resolve("log"), _ -> {}))
        .hasMessageContaining("denied [redacted]")
        .hasMessageNotContaining("hunter2");
  }
}
