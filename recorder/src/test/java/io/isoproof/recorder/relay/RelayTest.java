package io.isoproof.recorder.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.FlowControl;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.AppendResult;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements;
import io.isoproof.recorder.protocol.Message.MergedAcknowledgements.StreamReply;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.writer.BufferLimits;
import io.isoproof.recorder.writer.QuorumWriter;
import io.isoproof.recorder.writer.RelayRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frame counts and failover times of real routers and relays, in simulated time. */
final class RelayTest {
  private static final int BATCH_INTERVAL_MILLIS = 10;

  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final List<Host> hosts = new ArrayList<>();
  private long nowMillis;
  private final List<RecorderHost> recorders =
      IntStream.range(0, 5).mapToObj(RecorderHost::new).toList();
  private final List<RelayHost> relays = List.of(new RelayHost(), new RelayHost(), new RelayHost());
  private final List<WriterHost> writers =
      IntStream.range(0, 30).mapToObj(WriterHost::new).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void mergesFramesInBothDirections(int silentRecorderCount) {
    recorders.subList(0, silentRecorderCount).forEach(recorder -> recorder.silent = true);
    runFor(1_000);

    runFor(1_000);

    assertThat(recorders.getLast().frameCount).isEqualTo(100);
    assertThat(relays.get(1).frameCount).isZero();
    assertThat(writers).allMatch(writer -> writer.frameCount == 100 && writer.recordedCount >= 199);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void failsOverFromSilentRelaysWithin500MillisecondsAndReturns(int silentRelayCount) {
    runFor(1_000);
    relays.subList(0, silentRelayCount).forEach(relay -> relay.silent = true);

    runFor(500);
    assertThat(writers).allMatch(writer -> writer.recordedCount > 140);

    relays.forEach(relay -> relay.silent = false);
    runFor(1_000);
    runFor(1_000);
    assertThat(relays.get(1).frameCount + relays.get(2).frameCount).isZero();
    assertThat(recorders.getFirst().frameCount).isEqualTo(100);
  }

  @Test
  void resendsNoBatchWhileNoRouteAnswers() {
    runFor(1_000);
    recorders.forEach(recorder -> recorder.replying = false);

    runFor(3_000);

    RecorderHost recorder = recorders.getFirst();
    assertThat(recorder.batchCount)
        .isEqualTo(recorder.lengths.values().stream().mapToLong(Long::longValue).sum());
  }

  @Test
  void limitsTheRateOfDirectFrames() {
    relays.forEach(relay -> relay.silent = true);
    runFor(1_000);

    runFor(1_000);

    assertThat(recorders.getFirst().frameCount).isEqualTo(20 * writers.size());
    assertThat(writers).allMatch(writer -> writer.recordedCount > 190);
  }

  @Test
  void directoryListsRecentAnnouncementsOnly() {
    RelayDirectory directory = new RelayDirectory(this::readNanos);
    assertThat(directory.exchangeAddresses("a:1")).isEmpty();
    nowMillis = 3_000;
    assertThat(directory.exchangeAddresses("b:1")).containsExactlyInAnyOrder("a:1", "b:1");
    nowMillis = 6_000;
    assertThat(directory.exchangeAddresses(null)).containsExactly("b:1");
  }

  @Test
  void rankingSpreadsStreamsOverAllRelays() {
    List<String> addresses =
        IntStream.range(0, 32).mapToObj(index -> "192.0.2." + index + ":7115").toList();
    Map<String, Integer> streamCounts = new HashMap<>();
    for (int stream = 0; stream < 1_000; stream++) {
      streamCounts.merge(
          RelayDirectory.rankAddresses(addresses, stream).getFirst(), 1, Integer::sum);
    }

    assertThat(streamCounts.values()).hasSize(32).allMatch(count -> count < 2 * 1_000 / 32);
  }

  private long readNanos() {
    return nowMillis * 1_000_000;
  }

  /** Resets the frame counts first. */
  private void runFor(int millis) {
    hosts.forEach(host -> host.frameCount = 0);
    for (int step = 0; step < millis; step++, nowMillis++) {
      hosts.forEach(Host::runTimers);
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }

  private class Host {
    StateMachine machine;
    boolean silent;
    int frameCount;

    Host() {
      hosts.add(this);
    }

    Endpoint connectTo(Host peer) {
      return message -> {
        if (!silent && !peer.silent) {
          peer.frameCount++;
          deliveries.add(() -> peer.receiveMessage(message, peer.connectTo(this)));
        }
      };
    }

    void receiveMessage(Message message, Endpoint sender) {
      machine.onMessage(message, sender);
    }

    void runTimers() {
      if (nowMillis % StateMachine.TICK_INTERVAL.toMillis() == 0) {
        machine.onTick();
      }
      machine.flush();
    }
  }

  private final class RecorderHost extends Host {
    private final int index;
    private final Map<Integer, Long> lengths = new HashMap<>();

    private boolean replying = true;
    private long batchCount;

    RecorderHost(int index) {
      this.index = index;
    }

    @Override
    void receiveMessage(Message message, Endpoint sender) {
      Message reply =
          message instanceof Message.MergedAppends merged
              ? new MergedAcknowledgements(
                  merged.appends().stream()
                      .map(append -> new StreamReply(append.stream(), storeAppend(append)))
                      .toList())
              : storeAppend((Append) message);
      if (replying) {
        sender.send(reply);
      }
    }

    @Override
    void runTimers() {}

    private Acknowledgement storeAppend(Append append) {
      batchCount += append.batches().size();
      boolean hasGap = append.firstSequence() > lengths.getOrDefault(append.stream(), 0L);
      long end = hasGap ? 0 : append.firstSequence() + append.batches().size();
      long length = lengths.merge(append.stream(), end, Math::max);
      AppendResult result = hasGap ? AppendResult.GAP : AppendResult.STORED;
      return new Acknowledgement(
          index,
          append.vector(),
          result,
          length,
          append.attempt(),
          InvocationCounts.ZERO,
          new FlowControl(1, 0, 0),
          0,
          0,
          0,
          false);
    }
  }

  private final class RelayHost extends Host {
    private final Relay relay =
        new Relay(recorders.stream().map(this::connectTo).toList(), RelayTest.this::readNanos);

    RelayHost() {
      machine = relay;
    }

    @Override
    void runTimers() {
      if (nowMillis % BATCH_INTERVAL_MILLIS == 0) {
        relay.forwardAppends();
      }
      super.runTimers();
    }
  }

  private final class WriterHost extends Host implements RelayRouter.Relays, StreamWriter.Listener {
    private final int stream;
    private final RelayRouter router;
    long recordedCount;

    WriterHost(int stream) {
      this.stream = stream;
      Environment environment =
          new Environment(RelayTest.this::readNanos, () -> 0, new SplittableRandom(0));
      router =
          new RelayRouter(
              recorders.stream().map(this::connectTo).toList(),
              this,
              Duration.ofMillis(50),
              environment.timer(),
              endpoints ->
                  new QuorumWriter(stream, endpoints, BufferLimits.DEFAULT, environment, this));
      machine = router;
    }

    @Override
    void runTimers() {
      if ((nowMillis + stream) % BATCH_INTERVAL_MILLIS == 0) {
        router.getWriter().append(new byte[1], InvocationCounts.of(1));
      }
      super.runTimers();
    }

    @Override
    public boolean isConnected(int route) {
      return true;
    }

    @Override
    public void sendRequest(Message.RelayRequest request) {
      connectTo(relays.get(request.route())).send(request);
    }

    @Override
    public void onAcknowledged(long batchCount, InvocationCounts counts) {
      recordedCount = batchCount;
    }

    @Override
    public void onFailed(RecordingException exception) {
      throw exception;
    }
  }
}
