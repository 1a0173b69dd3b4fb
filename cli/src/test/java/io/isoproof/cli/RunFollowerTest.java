package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.FinishCheck;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFollowerTest {
  private static final CheckerMessage QUERY =
      new CheckerMessage.ListIncompleteKeys(1, Map.of(), Map.of());

  @AutoClose private ServerSocket silentRecorder;
  private RunFollower follower;

  @BeforeEach
  void createFollower(@TempDir Path directory) throws IOException {
    silentRecorder = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    TestConfiguration configuration = new TestFileParser().parseTestFile(null).configuration();
    follower =
        new RunFollower(
            directory,
            configuration,
            new RecorderGroup("run", List.of("127.0.0.1:" + silentRecorder.getLocalPort()), null),
            HistoryCheck.createOptions(configuration).withScratchDirectory(directory),
            _ -> {});
  }

  @Test
  void queryAfterTheEndOfAnUnsealedHistoryRestartsTheCheck() {
    follower.submitRequest(new FinishCheck(null, List.of()));

    assertThatIllegalStateException()
        .isThrownBy(() -> follower.submitRequest(QUERY))
        .withMessageContaining("must start again");
  }

  @Test
  void delayedQueryAfterTheSealDoesNotRestartTheCheck() {
    follower.submitRequest(new FinishCheck(Map.of(), List.of()));

    assertThatCode(() -> follower.submitRequest(QUERY)).doesNotThrowAnyException();
  }
}
