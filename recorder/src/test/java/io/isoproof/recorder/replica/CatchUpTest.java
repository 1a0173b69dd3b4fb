package io.isoproof.recorder.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.storage.Membership;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.TestEndpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamInvocations;
import io.isoproof.recorder.storage.Disk;
import io.isoproof.recorder.storage.FileDisk;
import io.isoproof.recorder.storage.ManualExecutor;
import io.isoproof.recorder.storage.RecorderStore;
import io.isoproof.recorder.storage.StoreOptions;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recorder 0 of three, whose two peers have more batches of stream 0. */
final class CatchUpTest {
  private static final int TICK_MILLIS = 100;
  private static final long PEER_LENGTH = 100;

  @TempDir Path directory;
  private final List<TestEndpoint> recorders = TestEndpoint.createEndpoints(3);
  private FileDisk disk;
  private RecorderStore store;
  private CatchUp catchUp;
  private long nowMillis;
  private long freeBytes = Long.MAX_VALUE;

  private record Transfer(FetchReply reply, long endMillis) {}

  @BeforeEach
  void openStore() throws IOException {
    disk = new FileDisk(directory);
    InvocationHandler spaceLimiter =
        (_, method, arguments) ->
            method.getName().equals("getFreeBytes")
                ? (Object) freeBytes
                : method.invoke(disk, arguments);
    store =
        new RecorderStore(
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, spaceLimiter),
            new StoreOptions("test", new Membership(0, 3), 1 << 20, 4 << 20, 1),
            new ManualExecutor());
    LongSupplier timer = () -> TimeUnit.MILLISECONDS.toNanos(nowMillis);
    catchUp = new CatchUp(0, recorders, store, new Environment(timer, timer, new Random(1)));
  }

  @AfterEach
  void closeStore() {
    store.close();
    disk.close();
  }

  /** All replies share one link, on which each takes {@code transferMillis}. */
  @ParameterizedTest
  @ValueSource(ints = {3_300, 12_000})
  void usesMostOfASlowLinkForNewBatches(int transferMillis) {
    Deque<Transfer> transfers = new ArrayDeque<>();
    while (nowMillis < 50L * transferMillis) {
      advanceTick(true, 0);
      for (Fetch fetch : takeFetches()) {
        long startMillis = transfers.isEmpty() ? nowMillis : transfers.getLast().endMillis();
        Batch batch = TestBatches.createBatch(0, fetch.firstSequences().getCountAt(0));
        transfers.add(
            new Transfer(
                new FetchReply(fetch.requestId(), List.of(batch)), startMillis + transferMillis));
      }
      if (!transfers.isEmpty() && transfers.getFirst().endMillis() <= nowMillis) {
        catchUp.onReply(transfers.remove().reply(), () -> {});
      }
    }

    assertThat(store.getLength(0)).isGreaterThan(35);
  }

  @Test
  void asksAnotherPeerIfItsSourceNeverHasASegment() {
    while (nowMillis < 10_000) {
      advanceTick(true, 200);
      for (Fetch fetch : recorders.get(1).takeMessages(Fetch.class)) {
        catchUp.onReply(new FetchReply(fetch.requestId(), List.of()), () -> {});
      }
    }

    assertThat(recorders.get(2).takeMessages(Fetch.class)).isNotEmpty();
  }

  @Test
  void fullRecorderFetchesOnlyForARestartOrTheSeal() {
    for (int sequence = 0; store.hasSpaceFor(0); sequence++) {
      store.append(new Batch(0, sequence, new byte[20_000]));
      store.measureSpace();
    }

    advanceTick(false, 0);
    advanceTick(false, 0);
    assertThat(takeFetches()).isEmpty();

    advanceTick(true, 0);
    assertThat(takeFetches()).hasSize(1);
  }

  /** The log and the segment of the larger batch together exceed the store's size limit. */
  @ParameterizedTest
  @CsvSource({"false, 100000", "true, 600000"})
  void replyThatDoesNotFitIsFetchedAgainOnlyAfterSpaceIsFreed(boolean urgent, int batchBytes) {
    freeBytes = batchBytes;
    store.measureSpace();
    advanceTick(urgent, 0);
    List<Batch> batches = List.of(new Batch(0, 0, new byte[batchBytes]));

    catchUp.onReply(new FetchReply(takeFetches().getFirst().requestId(), batches), () -> {});
    store.measureSpace();
    advanceTick(urgent, 0);
    assertThat(takeFetches()).isEmpty();

    freeBytes = Long.MAX_VALUE;
    store.measureSpace();
    advanceTick(urgent, 0);
    assertThat(takeFetches()).hasSize(1);
  }

  private void advanceTick(boolean urgent, int fetchIntervalMillis) {
    nowMillis += TICK_MILLIS;
    for (int peer = 1; peer < recorders.size(); peer++) {
      catchUp.onSummary(
          new Summary(
              peer,
              GroupState.createInitial(3),
              true,
              true,
              false,
              fetchIntervalMillis,
              0,
              StreamCounts.copyOf(Map.of(0, PEER_LENGTH)),
              StreamCounts.EMPTY,
              StreamInvocations.EMPTY),
          urgent);
    }
    catchUp.onTick();
  }

  private List<Fetch> takeFetches() {
    List<Fetch> fetches = new ArrayList<>();
    recorders.forEach(recorder -> fetches.addAll(recorder.takeMessages(Fetch.class)));
    return fetches;
  }
}
