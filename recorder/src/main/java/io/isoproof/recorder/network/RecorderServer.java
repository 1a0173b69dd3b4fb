package io.isoproof.recorder.network;

import static io.isoproof.recorder.RecorderConfiguration.COMPACTION_PARALLELISM;

import io.isoproof.history.storage.Membership;
import io.isoproof.recorder.CpuPriority;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.relay.RelayDirectory;
import io.isoproof.recorder.replica.ReplacedDiskSource;
import io.isoproof.recorder.replica.Replica;
import io.isoproof.recorder.storage.FileDisk;
import io.isoproof.recorder.storage.PlacementFile;
import io.isoproof.recorder.storage.RecorderStore;
import io.isoproof.recorder.storage.SharedMemoryWatermark;
import io.isoproof.recorder.storage.StoreOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a recorder on real sockets and a real directory. Its event loop reads
 * messages, writes and syncs the log, and replies; while it syncs, the next group accumulates in
 * the sockets.
 */
public final class RecorderServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecorderServer.class);
  private static final Duration SCRUB_INTERVAL = Duration.ofMillis(500);
  private static final Duration PLACEMENT_SAVE_INTERVAL = Duration.ofMillis(100);

  private static final Duration ONE_CORE_BATCH_INTERVAL = Duration.ofNanos(1_100_000);
  private static final Duration ONE_CORE_COMMIT_INTERVAL = Duration.ofMillis(8);

  private final FileDisk disk;
  private final ProtocolLoop loop;

  /** One thread more than compaction uses, so that peers' reads never wait for it. */
  private final ExecutorService backgroundThreads =
      Executors.newFixedThreadPool(
          COMPACTION_PARALLELISM + 1, RecorderServer::createBackgroundThread);

  private @Nullable RecorderStore store;
  private @Nullable SharedMemoryWatermark watermark;
  private State loggedState = State.UNREACHABLE;

  private RecorderServer(RecorderConfiguration configuration, int ownIndex) throws IOException {
    loop = new ProtocolLoop(configuration.group(), ownIndex);
    try {
      disk = new FileDisk(configuration.directory());
    } catch (IOException e) {
      loop.close();
      throw e;
    }
  }

  /**
   * Loads the directory and starts listening.
   *
   * @throws IllegalArgumentException if the directory belongs to another recorder or run
   */
  public static RecorderServer start(RecorderConfiguration configuration) throws IOException {
    RecorderServer server = new RecorderServer(configuration, configuration.index());
    try {
      server.startReplica(configuration);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /**
   * Loads the directory of a recorder that has been replaced at its first location, and offers it
   * to the replacement. Does not listen.
   */
  public static RecorderServer startReplacedDiskSource(RecorderConfiguration configuration)
      throws IOException {
    RecorderServer server = new RecorderServer(configuration, PlacementTracker.CLIENT);
    try {
      server.startSource(configuration);
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /** Blocks until this incarnation ends, and returns the cause. */
  public Throwable awaitFailure() {
    return loop.getFailure().join();
  }

  @Override
  public void close() {
    loop.close();
    backgroundThreads.close();
    if (store != null) {
      store.close();
    }
    if (watermark != null) {
      watermark.close();
    }
    disk.close();
  }

  private RecorderStore loadStore(RecorderConfiguration configuration) {
    RecorderGroup group = configuration.group();
    StoreOptions options =
        new StoreOptions(
            group.runId(),
            new Membership(configuration.index(), group.addresses().size()),
            configuration.maxBytes(),
            StoreOptions.DEFAULT_LOG_BYTES,
            COMPACTION_PARALLELISM);
    return new RecorderStore(disk, options, this::executeInBackground);
  }

  private void startSource(RecorderConfiguration configuration) {
    int index = configuration.index();
    store = loadStore(configuration);
    watermark = new SharedMemoryWatermark(configuration.group().runId(), configuration.directory());
    Environment environment =
        Environment.createSystem(new StampClock(configuration.clockFault())::readNanos);
    loop.start(
        new ReplacedDiskSource(index, loop.getLinks().get(index), store, watermark, environment));
    loop.execute(() -> loop.mergePlacement(configuration.group().parsePlacement()));
  }

  private void startReplica(RecorderConfiguration configuration) throws IOException {
    RecorderGroup group = configuration.group();
    int index = configuration.index();
    store = loadStore(configuration);
    Environment environment =
        Environment.createSystem(new StampClock(configuration.clockFault())::readNanos);
    RecorderLocation location = group.parsePlacement().getLocation(index);
    watermark = new SharedMemoryWatermark(group.runId(), configuration.directory());
    Replica replica =
        new Replica(index, location.epoch(), loop.getLinks(), store, watermark, environment);
    PlacementFile placementFile = new PlacementFile(disk, group.addresses().size());
    loop.start(CpuPriority.HAS_ONE_CORE ? limitMessageRate(replica) : replica);
    loop.execute(store::resumeCompaction);
    loop.execute(
        () -> loop.mergePlacement(placementFile.extendPlacement(group.parsePlacement(), index)));
    loop.scheduleRepeatedly(
        PLACEMENT_SAVE_INTERVAL,
        () ->
            placementFile.savePlacement(
                loop.getPlacementTracker().getPlacement(), replica.getVector()));
    loop.scheduleRepeatedly(StateMachine.TICK_INTERVAL, store::measureSpace);
    loop.scheduleRepeatedly(SCRUB_INTERVAL, store::verifyNextFiles);
    loop.scheduleRepeatedly(Duration.ofSeconds(1), () -> logStateChange(replica.getStatus()));
    GetStoredSamples.Reply storedSamples = new GetStoredSamples.Reply(store.listStoredSamples());
    RelayDirectory relays = new RelayDirectory(System::nanoTime);
    loop.listen(
        location.address(),
        request ->
            switch (request) {
              case GetStatus(int epoch, boolean workloadEnded) -> {
                if (workloadEnded && epoch >= replica.getStatus().epoch()) {
                  replica.markWorkloadEnded();
                }
                yield new GetStatus.Reply(
                    replica.getStatus(), replica.getVector().listIncarnations());
              }
              case GetWorkerStreamLengths _ ->
                  new GetWorkerStreamLengths.Reply(
                      index,
                      replica.getVector().listIncarnations(),
                      replica.isActive(),
                      replica.getWorkerStreamLengths(),
                      replica.countKnownInvocations());
              case CountMissingBatches(Map<Integer, Long> lengths) ->
                  new CountMissingBatches.Reply(replica.countMissing(StreamCounts.copyOf(lengths)));
              case ListRelays query ->
                  new ListRelays.Reply(relays.exchangeAddresses(query.announcedAddress()));
              case GetStoredSamples _ -> storedSamples;
              default -> throw new IllegalArgumentException("unsupported request " + request);
            });
  }

  /**
   * Messages and syncs cost far more than bytes, and on one core they displace compaction. With
   * more cores a limit would only add latency (journal/recorder-overload.md).
   */
  private static StateMachine limitMessageRate(Replica replica) {
    replica.setBatchInterval(ONE_CORE_BATCH_INTERVAL);
    return new CommitThrottle(
        replica, ONE_CORE_COMMIT_INTERVAL, System::nanoTime, LockSupport::parkNanos);
  }

  private static Thread createBackgroundThread(Runnable body) {
    return Thread.ofPlatform()
        .name("storage")
        .daemon()
        .unstarted(
            () -> {
              CpuPriority.lowerCurrentThread();
              body.run();
            });
  }

  private void executeInBackground(Supplier<Runnable> task) {
    backgroundThreads.execute(
        () -> {
          try {
            loop.execute(task.get());
          } catch (RuntimeException | Error e) {
            loop.getFailure().complete(e);
          }
        });
  }

  private void logStateChange(RecorderStatus status) {
    if (status.state() != loggedState) {
      loggedState = status.state();
      LOGGER.info("{}", status);
    }
  }
}
