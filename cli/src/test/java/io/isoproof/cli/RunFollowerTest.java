package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerMessage.FinishCheck;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.outcome.RunOutcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFollowerTest {
  private static final CheckerMessage QUERY =
      new CheckerMessage.ListIncompleteKeys(1, Map.of(), Map.of());

  @AutoClose private ServerSocket silentRecorder;
  @TempDir Path directory;
  private final CompletableFuture<CheckerMessage.CheckFinished> result = new CompletableFuture<>();
  private RunFollower follower;

  @BeforeEach
  void createFollower() throws IOException {
    silentRecorder = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    TestConfiguration configuration = new TestFileParser().parseTestFile(null).configuration();
    follower =
        new RunFollower(
            directory,
            configuration,
            new RecorderGroup("run", List.of("127.0.0.1:" + silentRecorder.getLocalPort()), null),
            HistoryCheck.createOptions(configuration).withScratchDirectory(directory),
            message -> {
              if (message instanceof CheckerMessage.CheckFinished finished) {
                result.complete(finished);
              }
            });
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

  @Test
  void unsealedHistoryInTheDirectoriesOfALocalRunIsUnknown() throws Exception {
    try (HistoryWriter writer = new HistoryWriter(directory, 1)) {
      writer.append(
          new RecordedTransaction(
              "0",
              0,
              Outcome.OK,
              SweepKind.NONE,
              List.of(new MicroOperation.Append(0, 1)),
              Timing.of(0, 1),
              null,
              null,
              null));
      writer.seal();
    }
    Path copy = directory.resolve("recorders/imported");
    Files.delete(copy.resolve(RunLayout.SEAL_FILE));
    Files.write(copy.resolve(RunLayout.MEMBERSHIP_FILE), new Membership(0, 1).toBytes());
    follower.submitRequest(new FinishCheck(null, List.of()));

    Thread thread = Thread.ofPlatform().start(this::serveRequests);
    try {
      CheckerMessage.CheckFinished finished = result.get(2, TimeUnit.MINUTES);

      assertThat(finished.kind()).isEqualTo(RunOutcome.Kind.UNKNOWN);
      assertThat(finished.summary()).contains("The history is not sealed");
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  private void serveRequests() {
    try {
      follower.serveRequests();
    } catch (InterruptedException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
