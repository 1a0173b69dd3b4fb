package io.isoproof.recorder.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.WorkerStreams;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.recorder.protocol.RecorderReplacedException;
import io.isoproof.recorder.storage.SharedMemoryWatermark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The public clients against recorders on real sockets and directories, in one JVM. */
@Timeout(120)
final class RecorderServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

  @TempDir Path directory;
  private final Map<Integer, RecorderServer> servers = new HashMap<>();
  private final List<AutoCloseable> clients = new ArrayList<>();
  private final Events events = new Events();
  private RecorderGroup group;
  private String spareAddress;
  private ControlClient control;

  private static final class Events implements StreamWriter.Listener {
    final CompletableFuture<RecordingException> failure = new CompletableFuture<>();
    final CompletableFuture<RoundTrip> roundTrip = new CompletableFuture<>();
    volatile InvocationCounts invocationCounts = InvocationCounts.ZERO;
    volatile boolean workloadEnded;

    @Override
    public void onWorkloadEnded() {
      workloadEnded = true;
    }

    @Override
    public void onAcknowledged(long batchCount, InvocationCounts counts) {
      invocationCounts = counts;
    }

    @Override
    public void onRoundTrip(RoundTrip trip) {
      roundTrip.complete(trip);
    }

    @Override
    public void onFailed(RecordingException exception) {
      failure.complete(exception);
    }
  }

  @BeforeEach
  void createGroup() throws IOException {
    SequencedSet<String> addresses = new LinkedHashSet<>();
    while (addresses.size() < 4) {
      // Outgoing connections use 127.0.0.1, so they cannot take a port of this address.
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"))) {
        addresses.add("127.0.0.2:" + socket.getLocalPort());
      }
    }
    spareAddress = addresses.removeLast();
    group = new RecorderGroup("test", List.copyOf(addresses), null);
    control = openControlClient(group);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
    servers.values().forEach(RecorderServer::close);
    try (Stream<Path> directories = Files.list(directory)) {
      for (Path recorderDirectory : directories.toList()) {
        Files.deleteIfExists(SharedMemoryWatermark.resolvePath("test", recorderDirectory));
      }
    }
  }

  @Test
  void recordsAndSealsWhileOneRecorderIsDown() throws Exception {
    startAllServers();
    servers.remove(1).close();
    control.acquireEpoch(TIMEOUT).get();
    control.appendRecord("{}", TIMEOUT).get();
    StreamWriter writer = appendBatches(7, 1000);

    assertThat(writer.awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(writer.takeStatistics().latencyMicros().getTotalCount()).isEqualTo(1000);
    assertThat(control.sealRun(TIMEOUT).get()).isEqualTo(Map.of(-1, 1L, 7, 1000L));
    assertThat(events.failure.get().getReason()).isEqualTo(Reason.FENCED);
    assertThat(control.getStatuses(TIMEOUT).get())
        .extracting(RecorderStatus::sealed)
        .containsExactly(true, false, true);
  }

  @Test
  void acknowledgementsAnnounceTheEndOfTheWorkloadAndBatchesAreStillRecorded() throws Exception {
    startAllServers();
    assertThat(appendBatches(7, 10).awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(events.workloadEnded).isFalse();

    control.announceWorkloadEnd();
    control.getStatuses(TIMEOUT).get();

    assertThat(appendBatches(8, 10).awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(events.workloadEnded).isTrue();
  }

  @Test
  void closedWorkerStreamKeepsItsBatchesAndGetsNoMore() throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    StreamWriter writer = appendBatches(7, 10);
    assertThat(writer.awaitAcknowledged(TIMEOUT)).isTrue();

    control.closeWorkerStreams(Set.of(7));

    assertThat(events.failure.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).getReason())
        .isEqualTo(Reason.FENCED);
    assertThat(appendBatches(8, 5).awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(control.sealRun(TIMEOUT).get()).isEqualTo(Map.of(7, 10L, 8, 5L));
  }

  @Test
  void fencedCoordinatorNeitherClosesAStreamNorEndsTheWorkload() throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    ControlClient successor = new NetworkControlClient(group);
    clients.add(successor);
    int epoch = successor.acquireEpoch(TIMEOUT).get().epoch();
    awaitStatuses(status -> status.epoch() == epoch);

    control.closeWorkerStreams(Set.of(7));
    control.announceWorkloadEnd();
    control.getStatuses(TIMEOUT).get();

    assertThat(appendBatches(8, 5).awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(events.workloadEnded).isFalse();
    assertThat(appendBatches(7, 5).awaitAcknowledged(TIMEOUT)).isTrue();
  }

  @Test
  void replacedRecorderStopsAndClientsWithTheOldAddressFindItsReplacement() throws Exception {
    startAllServers();
    assertThat(appendBatches(7, 100).awaitAcknowledged(TIMEOUT)).isTrue();

    List<String> addresses = new ArrayList<>(group.addresses());
    addresses.set(0, spareAddress + "@1");
    var replacement =
        new RecorderConfiguration(
            new RecorderGroup("test", addresses, null), 0, directory.resolve("spare"));
    try (RecorderServer replaced = servers.put(0, RecorderServer.start(replacement))) {
      assertThat(replaced.awaitFailure()).isInstanceOf(RecorderReplacedException.class);
    }
    awaitStatuses(status -> status.state() == RecorderStatus.State.ACTIVE);
    servers.remove(1).close();

    assertThat(appendBatches(8, 100).awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(control.getStatuses(TIMEOUT).get().getFirst().batchCount()).isEqualTo(200);
  }

  @Test
  void proposedLocationIsAdoptedOnlyFromARecorder() throws Exception {
    RecorderPlacement initial = group.parsePlacement();
    RecorderLocation location = new RecorderLocation(spareAddress, 1, "");
    control.mergePlacement(initial).get();

    assertThat(control.proposeLocation(0, location).get()).isEqualTo(initial);
    startAllServers();
    assertThat(control.mergePlacement(initial).get()).isEqualTo(initial);

    control.proposeLocation(0, location).get();
    assertThat(servers.get(0).awaitFailure()).isInstanceOf(RecorderReplacedException.class);
    while (!control.mergePlacement(initial).get().getLocation(0).equals(location)) {
      Thread.sleep(20);
    }
  }

  @Test
  void streamLengthsCoverAcknowledgedBatchesAndNeedAMajority() throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    control.appendRecord("{}", TIMEOUT).get();
    assertThat(appendBatches(7, 100).awaitAcknowledged(TIMEOUT)).isTrue();

    WorkerStreams streams = control.getWorkerStreams(TIMEOUT).get();
    assertThat(streams.lengths()).isEqualTo(Map.of(7, 100L));
    assertThat(streams.invocationCounts().computeSum()).isEqualTo(100);

    servers.remove(0).close();
    servers.remove(1).close();
    assertFails(control.getWorkerStreams(SHORT_TIMEOUT), Reason.NO_MAJORITY);
  }

  @Test
  void inactiveRecorderProvesItsCopyOfAWorkerStream() throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    assertThat(appendBatches(7, 100).awaitAcknowledged(TIMEOUT)).isTrue();
    awaitStatuses(status -> status.batchCount() == 100);
    servers.remove(0).close();
    servers.remove(1).close();
    startServer(1);
    awaitWaitingRecorder(1);

    assertThat(control.verifyCopies(0, Map.of(7, 100L), TIMEOUT).get()).isTrue();
    assertThat(control.verifyCopies(0, Map.of(7, 101L), SHORT_TIMEOUT).get()).isFalse();
    assertThat(control.verifyCopies(1, Map.of(7, 100L), SHORT_TIMEOUT).get()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedRecorderVerifiesItsDiskUnlessItsMachineRebooted(boolean reboots) throws Exception {
    startAllServers();
    servers.remove(0).close();
    assertThat(appendBatches(7, 100).awaitAcknowledged(TIMEOUT)).isTrue();
    servers.remove(1).close();
    if (reboots) {
      Files.delete(SharedMemoryWatermark.resolvePath("test", directory.resolve("r1")));
    }
    startServer(1);

    assertThat(awaitWaitingRecorder(1).verified()).isEqualTo(!reboots);
  }

  @Test
  void startInAnEarlierPlacementEpochLeavesTheDirectoryComplete() throws Exception {
    RecorderGroup initial = group;
    RecorderLocation location = new RecorderLocation(group.addresses().getFirst(), 2, "");
    group =
        new RecorderGroup(
            "test", group.parsePlacement().mergeLocation(0, location).formatAddresses(), null);
    startAllServers();
    servers.remove(0).close();
    group = initial;

    assertThatThrownBy(() -> startServer(0)).isInstanceOf(RecorderReplacedException.class);

    assertThat(directory.resolve("r0/membership")).exists();
  }

  @Test
  void storedSealDeletesTheWatermark() throws Exception {
    startAllServers();
    Path watermark = SharedMemoryWatermark.resolvePath("test", directory.resolve("r0"));
    control.acquireEpoch(TIMEOUT).get();
    assertThat(watermark).exists();

    control.sealRun(TIMEOUT).get();
    awaitStatuses(RecorderStatus::sealed);
    servers.remove(0).close();

    assertThat(watermark).doesNotExist();
  }

  @Test
  void restartedRecorderTellsAClientTheMoveThatItHasMissed() throws Exception {
    startAllServers();
    RecorderPlacement initial = group.parsePlacement();
    RecorderPlacement moved =
        initial.mergeLocation(0, new RecorderLocation(spareAddress, 1, "spare"));
    servers.remove(0).close();
    servers.put(
        0,
        RecorderServer.start(
            new RecorderConfiguration(
                new RecorderGroup("test", moved.formatAddresses(), null),
                0,
                directory.resolve("spare"))));
    while (!Files.exists(directory.resolve("r1/placement"))) {
      Thread.sleep(20);
    }
    control.close();
    List.of(0, 1, 2).forEach(index -> servers.remove(index).close());

    startServer(1);
    ControlClient client = openControlClient(group);
    while (client.mergePlacement(initial).get().equals(initial)) {
      Thread.sleep(20);
    }

    assertThat(client.mergePlacement(initial).get()).isEqualTo(moved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesWithoutARecordedControlRecordAreNotVerified(boolean hasSuccessor) throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    control.appendRecord("{}", TIMEOUT).get();
    ControlClient client = hasSuccessor ? openControlClient(group) : control;
    client.acquireEpoch(TIMEOUT).get();
    List.of(0, 1, 2).forEach(index -> servers.remove(index).close());
    for (int index : List.of(1, 2)) {
      servers.put(
          index,
          RecorderServer.start(
              new RecorderConfiguration(group, index, directory.resolve("empty" + index))));
    }
    while (client.getStatuses(TIMEOUT).get().subList(1, 3).stream()
        .anyMatch(status -> status.state() == State.UNREACHABLE)) {
      Thread.sleep(20);
    }

    assertThat(client.verifyCopies(0, Map.of(), SHORT_TIMEOUT).get()).isFalse();
  }

  @Test
  void takeoverReadsEarlierRecordsAndFencesTheirWriter() throws Exception {
    startAllServers();
    control.acquireEpoch(TIMEOUT).get();
    control.appendRecord("[1]", TIMEOUT).get();
    control.appendRecord("[2]", TIMEOUT).get();

    assertThat(openControlClient(group).acquireEpoch(TIMEOUT).get())
        .isEqualTo(new ControlClient.Takeover(2, List.of("[1]", "[2]"), false));
    assertFails(control.appendRecord("[3]", TIMEOUT), Reason.FENCED);
    assertFails(control.sealRun(TIMEOUT), Reason.FENCED);
  }

  @Test
  void writerKeepsBatchesUntilTheMajorityReturns() throws Exception {
    startAllServers();
    servers.remove(0).close();
    servers.remove(1).close();
    StreamWriter writer = appendBatches(0, 10);

    assertThat(writer.awaitAcknowledged(SHORT_TIMEOUT)).isFalse();
    assertFails(control.acquireEpoch(SHORT_TIMEOUT), Reason.NO_MAJORITY);

    startServer(0);
    startServer(1);
    assertThat(writer.awaitAcknowledged(TIMEOUT)).isTrue();
    assertThat(control.acquireEpoch(TIMEOUT).get().epoch()).isEqualTo(1);
  }

  @Test
  void acknowledgementsCarryEachKeySpacesInvocationsOfAllStreams() throws Exception {
    startAllServers();
    appendBatches(0, 30);
    awaitStatuses(status -> status.invocationTotal() == 30);

    StreamWriter writer = appendBatches(1, 12);
    while (events.invocationCounts.computeSum() < 42) {
      writer.append(new BatchEncoder().finishBatch(), InvocationCounts.ZERO);
      assertThat(writer.awaitAcknowledged(TIMEOUT)).isTrue();
    }
    assertThat(events.invocationCounts).isEqualTo(new InvocationCounts(0, List.of(30L, 12L)));
  }

  @Test
  void invocationTotalOfADeadWriterSurvivesARestartOfAllRecorders() throws Exception {
    startAllServers();
    StreamWriter writer = appendBatches(0, 30);
    assertThat(writer.awaitAcknowledged(TIMEOUT)).isTrue();
    writer.close();

    servers.values().forEach(RecorderServer::close);
    startAllServers();

    assertThat(control.getStatuses(TIMEOUT).get())
        .extracting(RecorderStatus::invocationTotal)
        .containsOnly(30L);
    assertThat(control.getWorkerStreams(TIMEOUT).get().invocationCounts().getTotal(0))
        .isEqualTo(30);
  }

  @Test
  void secondWriterOfAStreamIsRefused() throws Exception {
    startAllServers();
    appendBatches(0, 5);
    awaitStatuses(status -> status.batchCount() == 5);

    assertThat(appendBatches(0, 9).awaitAcknowledged(TIMEOUT)).isFalse();
    assertThat(events.failure.get().getReason()).isEqualTo(Reason.STREAM_IN_USE);
  }

  @Test
  void roundTripIncludesInjectedDelaysAndOffset() throws Exception {
    startAllServers();
    StampClock clock = new StampClock(new ClockFault(3_600_000, 0, 0, 0, 0, 30, 10));
    clients.add(new NetworkStreamWriter(group, 0, clock, events));

    RoundTrip trip = events.roundTrip.get();
    assertThat(Duration.ofNanos(trip.localReceiveNanos() - trip.localSendNanos()))
        .isGreaterThanOrEqualTo(Duration.ofMillis(40));
    assertThat(trip.localSendNanos()).isGreaterThan(trip.recorderReplyNanos());
  }

  @Test
  void clientOfAnotherRunIsRefused() throws Exception {
    startAllServers();
    ControlClient otherRun = openControlClient(new RecorderGroup("other", group.addresses(), null));

    assertFails(otherRun.acquireEpoch(SHORT_TIMEOUT), Reason.NO_MAJORITY);
    assertThat(control.getStatuses(TIMEOUT).get())
        .extracting(RecorderStatus::epoch)
        .containsOnly(0);
  }

  @Test
  void closingAClientFailsItsOperations() {
    CompletableFuture<?> pending = control.acquireEpoch(TIMEOUT);
    control.close();

    assertFails(pending, Reason.CLOSED);
    assertFails(control.getStatuses(TIMEOUT), Reason.CLOSED);
  }

  private void startAllServers() throws Exception {
    for (int index = 0; index < group.addresses().size(); index++) {
      startServer(index);
    }
    awaitStatuses(status -> status.state() == State.ACTIVE);
  }

  private void startServer(int index) throws IOException {
    servers.put(
        index,
        RecorderServer.start(
            new RecorderConfiguration(group, index, directory.resolve("r" + index))));
  }

  private void awaitStatuses(Predicate<RecorderStatus> condition) throws Exception {
    while (!control.getStatuses(TIMEOUT).get().stream().allMatch(condition)) {
      Thread.sleep(20);
    }
  }

  private RecorderStatus awaitWaitingRecorder(int index) throws Exception {
    while (true) {
      RecorderStatus status = control.getStatuses(TIMEOUT).get().get(index);
      if (status.state() == State.WAITING_FOR_PEERS) {
        return status;
      }
      Thread.sleep(20);
    }
  }

  private ControlClient openControlClient(RecorderGroup target) {
    ControlClient client = new NetworkControlClient(target);
    clients.add(client);
    return client;
  }

  private StreamWriter appendBatches(int stream, int batchCount) {
    StreamWriter writer =
        new NetworkStreamWriter(group, stream, new StampClock(ClockFault.NONE), events);
    clients.add(writer);
    for (int sequence = 0; sequence < batchCount; sequence++) {
      writer.append(
          TestBatches.createBatch(stream, sequence).payload(),
          new InvocationCounts(0, stream == 0 ? List.of(1L) : List.of(0L, 1L)));
    }
    return writer;
  }

  private static void assertFails(CompletableFuture<?> operation, Reason reason) {
    assertThatThrownBy(operation::get).cause().hasFieldOrPropertyWithValue("reason", reason);
  }
}
