package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.NullNode;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.recorder.storage.SharedMemoryWatermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  @Test
  void cellThatNeverOpensItsRunDisplacesNoFinishedRun(@TempDir Path directory) throws IOException {
    AgentConfiguration configuration =
        AgentConfiguration.load(
            null,
            Map.of("name", "agent", "directory", directory.toString(), "retained-run-count", 2));
    Retention retention = new Retention(configuration);
    retention.recordStart("run1");
    retention.recordFinish("run1");
    CellCoordinator coordinator = new CellCoordinator(configuration, "run2");
    coordinator.startProcess(
        new AgentRequest.StartCoordinator("run2", NullNode.getInstance(), Map.of(), false));
    coordinator.killProcess();

    retention.recordStart("run3");
    retention.recordFinish("run3");

    assertThat(directory.resolve("run1")).exists();
  }

  @Test
  void deletesTheWatermarksOfOnlyOneRun(@TempDir Path directory) throws IOException {
    AgentConfiguration configuration =
        AgentConfiguration.load(
            null,
            Map.of("name", "agent", "directory", directory.toString(), "retained-run-count", 2));
    Path recorder = configuration.resolveRunDirectory("run1").resolveRecorder("r1");
    Files.createDirectories(recorder);
    Path watermark = Files.createFile(SharedMemoryWatermark.resolvePath("run1", recorder));

    new Retention(configuration).deleteWatermarks("run2");
    assertThat(watermark).exists();

    new Retention(configuration).deleteWatermarks("run1");
    assertThat(watermark).doesNotExist();
  }
}
