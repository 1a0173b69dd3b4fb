package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.host.SystemScheduler;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The placement has recorder r1 on agent {@code first}, and does not know its replacements. */
class HistoryFetchTest {
  private static final String RECORDER_PATH = "recorders/r1";

  @TempDir Path runDirectory;
  @TempDir Path agentsDirectory;

  private final EventLoop loop = new EventLoop(new SystemScheduler());
  private final Fleet fleet = new Fleet(loop, _ -> {});
  private final List<String> sourceAgents = new ArrayList<>();

  /** Serves {@code files} as those of r1. */
  private record FakeAgent(String name, List<Path> files, List<String> sourceAgents)
      implements AgentConnection {
    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
      assertThat(request).isEqualTo(new AgentRequest.ListFiles("run", "recorders"));
      return CompletableFuture.completedFuture(
          (R)
              files.stream()
                  .map(file -> new RunFile(RECORDER_PATH + "/" + file.getFileName(), 1))
                  .toList());
    }

    @Override
    public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
      assertThat(remotePath).isIn(RECORDER_PATH, "recorders/" + name);
      sourceAgents.add(name);
      try {
        for (Path file : files) {
          Files.copy(file, localPath.resolve(file.getFileName()));
        }
        return CompletableFuture.completedFuture((long) files.size());
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    @Override
    public void close() {}
  }

  private List<Path> writeCopy(String agent, boolean sealed) throws IOException {
    try (HistoryWriter writer = new HistoryWriter(agentsDirectory.resolve(agent), 1)) {
      writer.appendControlRecord("{\"runId\":\"run\"}");
      writer.seal();
    }
    Path copy = agentsDirectory.resolve(agent, "recorders/imported");
    if (!sealed) {
      Files.delete(copy.resolve(RunLayout.SEAL_FILE));
    }
    return DurableFiles.listDirectory(copy);
  }

  /** Returns the files of an intact, unsealed copy of a run with one recorder. */
  private List<Path> writeMemberCopy(String agent) throws IOException {
    Path copy = writeCopy(agent, false).getFirst().getParent();
    Files.write(copy.resolve(RunLayout.MEMBERSHIP_FILE), new Membership(0, 1).toBytes());
    return DurableFiles.listDirectory(copy);
  }

  private void connectAgent(String name, List<Path> files) {
    registerAgent(name, files);
    loop.runUntil(() -> fleet.findConnectedAgent(name).isPresent(), EventLoop.NO_TIMEOUT);
  }

  private void registerAgent(String name, List<Path> files) {
    fleet.receiveRequest(
        new FakeAgent(name, files, sourceAgents),
        new CoordinatorRequest.Register(
            new AgentDescription(
                name,
                "1",
                name,
                7_100,
                false,
                List.of(Role.RECORDER),
                1,
                1L << 32,
                1L << 34,
                null,
                Map.of(),
                "/data",
                null,
                0,
                AgentDescription.Availability.AVAILABLE)));
  }

  private void fetchHistory(String firstAgent) {
    new HistoryFetch(loop, fleet, "run", runDirectory, _ -> {})
        .fetchHistory(
            List.of(new Placement.Location("r1", firstAgent, firstAgent, 7_100)),
            List.of(),
            Duration.ZERO);
  }

  @Test
  void replacementIsFetchedIfTheFirstMachineIsLost() throws IOException {
    connectAgent("idle", List.of());
    connectAgent("replacement", writeCopy("replacement", true));

    fetchHistory("first");

    assertThat(RunHistory.findSeal(runDirectory)).isPresent();
    assertThat(sourceAgents).containsExactly("replacement");
  }

  @Test
  void replacementIsFetchedIfTheFirstMachineHasAnUnsealedCopy() throws IOException {
    connectAgent("first", writeCopy("first", false));
    connectAgent("replacement", writeCopy("replacement", true));

    fetchHistory("first");

    assertThat(RunHistory.findSeal(runDirectory)).isPresent();
  }

  @Test
  void replacedCopyIsNotFetchedIfTheHistoryIsWhole() throws IOException {
    connectAgent("first", writeCopy("first", false));
    connectAgent("replacement", writeCopy("replacement", true));

    fetchHistory("replacement");

    assertThat(sourceAgents).containsExactly("replacement");
  }

  @Test
  void unsealedCopyAtThePlacedLocationCountsTowardTheMajority() throws IOException {
    connectAgent("first", writeMemberCopy("first"));

    fetchHistory("first");

    assertThat(RunHistory.findGaps(runDirectory)).isEmpty();
  }

  @Test
  void unsealedCopyOfAReplacedRecorderDoesNotCountTowardTheMajority() throws IOException {
    connectAgent("first", writeMemberCopy("first"));

    assertThatThrownBy(() -> fetchHistory("replacement"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("the fetched history is not whole");
    assertThat(sourceAgents).containsExactly("first");
  }

  @Test
  void lostMachineIsNotAwaitedIfAMajorityHasTheWholeHistory() throws IOException {
    connectAgent("r1", writeCopy("r1", true));
    connectAgent("r3", writeCopy("r3", true));

    assertTimeoutPreemptively(Duration.ofMinutes(1), this::fetchThreeRecorders);

    assertThat(sourceAgents).containsExactly("r1", "r3");
  }

  @Test
  void lateAgentIsAwaitedIfOnlyAMinorityIsFetched() throws IOException {
    connectAgent("r1", writeCopy("r1", true));
    List<Path> lateFiles = writeCopy("r2", true);
    long joinMillis = loop.getClockMillis() + 4_000; // After the agents that are up have dialled.
    loop.addPeriodicTask(
        Duration.ofMillis(100),
        () -> {
          if (loop.getClockMillis() >= joinMillis && fleet.findAgent("r2").isEmpty()) {
            registerAgent("r2", lateFiles);
          }
        });

    assertTimeoutPreemptively(Duration.ofMinutes(1), this::fetchThreeRecorders);

    assertThat(sourceAgents).containsExactly("r1", "r2");
  }

  private void fetchThreeRecorders() {
    new HistoryFetch(loop, fleet, "run", runDirectory, _ -> {})
        .fetchHistory(
            Stream.of("r1", "r2", "r3")
                .map(name -> new Placement.Location(name, name, name, 7_100))
                .toList(),
            List.of(),
            Duration.ofHours(1));
  }

  @Test
  void fetchFailsIfNoAgentHasACopy() {
    connectAgent("idle", List.of());

    assertThatThrownBy(() -> fetchHistory("first"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("no reachable agent supplied the history");
  }
}
