package io.isoproof.recorder.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.Checksums;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.protocol.StreamInvocations;
import io.isoproof.recorder.replica.DurableState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store on a real directory. */
final class RecorderStoreTest {
  private static final int LOG_BYTES = 2000;
  private static final long MAX_BYTES = 1 << 20;
  private static final DurableState COMPLETE_STATE =
      new DurableState(GroupState.createInitial(3), true, StreamInvocations.EMPTY);

  @TempDir Path root;
  private final ManualExecutor executor = new ManualExecutor();
  private final Map<String, FileDisk> disks = new HashMap<>();
  private final List<RecorderStore> stores = new ArrayList<>();

  @AfterEach
  void closeFiles() {
    stores.forEach(RecorderStore::close);
    disks.values().forEach(FileDisk::close);
  }

  @Test
  void ignoresRepeatedAndOutOfOrderBatches() throws IOException {
    RecorderStore store = openStore("a");
    LongStream.of(0, 0, 2, 1, 1)
        .forEach(sequence -> store.append(TestBatches.createBatch(0, sequence)));
    store.sync();

    assertThat(readAllBatches("a")).extracting(Batch::sequence).containsExactly(0L, 1L);
  }

  @Test
  void reloadsTwoThousandStreamsFromSegmentsAndLogs() throws IOException {
    StreamCounts lengths = createFilledStore("a", 2000, 1).getLengths();

    assertThat(disks.get("a").listFiles()).filteredOn(name -> name.endsWith(".log")).hasSize(1);
    assertThat(lengths.getTotal()).isEqualTo(2000);
    assertThat(openStore("a").getLengths()).isEqualTo(lengths);
  }

  @Test
  void tornTailLosesOnlyTheLastRecordAndIsNoDamage() throws IOException {
    createFilledStore("a", 1, 10);
    Path log = root.resolve("a").resolve(RunLayout.getLogName(1));
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 3));

    RecorderStore reopened = openStore("a");

    assertThat(reopened.getLength(0)).isEqualTo(9);
    assertThat(reopened.getState().complete()).isTrue();
  }

  @Test
  void corruptLogKeepsItsValidRecordsAndNeedsOnlyTheLostOne() throws IOException {
    createFilledStore("a", 1, 10);
    flipMiddleByte("a", RunLayout.getLogName(1));

    RecorderStore reopened = openStore("a");
    assertThat(reopened.getLength(0)).isEqualTo(5);
    assertThat(reopened.getState().complete()).isFalse();
    assertThat(disks.get("a").listFiles()).doesNotContain(RunLayout.MEMBERSHIP_FILE);

    reopened.append(TestBatches.createBatch(0, 5));
    assertThat(reopened.getLength(0)).isEqualTo(10);
  }

  @Test
  void readingACorruptSegmentIsAnErrorInsteadOfAbsence() throws IOException {
    RecorderStore store = createFilledStore("a", 1, 200);
    flipMiddleByte("a", RunLayout.getSegmentName(1));
    List<FetchReply> replies = new ArrayList<>();

    store.read(new Fetch(0, StreamCounts.copyOf(Map.of(0, 0L))), replies::add);

    assertThatThrownBy(executor::runAllTasks).isInstanceOf(DamagedFileException.class);
    assertThat(replies).isEmpty();
    assertThat(openStore("a").getState().complete()).isFalse();
  }

  @Test
  void repairsADeletedSegmentWithoutFetchingLaterOnes() throws IOException {
    RecorderStore peer = createFilledStore("peer", 3, 200);
    createFilledStore("a", 3, 200);
    Files.delete(root.resolve("a").resolve(RunLayout.getSegmentName(2)));
    RecorderStore store = openStore("a");

    assertThat(store.getState().complete()).isFalse();
    assertThat(copyMissingBatches(peer, store)).isOne();
    assertThat(readAllBatches("a")).containsExactlyInAnyOrderElementsOf(readAllBatches("peer"));
  }

  /** A directory opens like a file, and every read of it fails. */
  @ParameterizedTest
  @ValueSource(strings = {".segment", ".log"})
  void unreadableFileIsQuarantinedAndFetchedAgain(String suffix) throws IOException {
    RecorderStore peer = createFilledStore("peer", 1, 200);
    createFilledStore("a", 1, 200);
    String name =
        disks.get("a").listFiles().stream()
            .filter(file -> file.endsWith(suffix))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    Files.delete(root.resolve("a").resolve(name));
    Files.createDirectories(root.resolve("a").resolve(name).resolve("entry"));

    RecorderStore store = openStore("a");

    assertThat(store.getState().complete()).isFalse();
    assertThat(disks.get("a").listFiles()).contains(name + ".damaged").doesNotContain(name);
    copyMissingBatches(peer, store);
    assertThat(readAllBatches("a")).containsExactlyInAnyOrderElementsOf(readAllBatches("peer"));
  }

  @Test
  void lossOfTheNewestFilesIsDamage() throws IOException {
    createFilledStore("a", 1, 200);
    for (int number = 2; number < 10; number++) {
      disks.get("a").deleteFile(RunLayout.getSegmentName(number));
      disks.get("a").deleteFile(RunLayout.getLogName(number));
    }

    assertThat(openStore("a").getState().complete()).isFalse();
    assertThat(disks.get("a").listFiles()).doesNotContain(RunLayout.MEMBERSHIP_FILE);
  }

  @Test
  void gapThatNoPeerCouldFillIsNoNewDamageAtTheNextStart() throws IOException {
    createFilledStore("a", 1, 10);
    flipMiddleByte("a", RunLayout.getLogName(1));
    openStore("a").saveState(COMPLETE_STATE);

    assertThat(openStore("a").getState().complete()).isTrue();
  }

  @Test
  void readsAStateFileThatEndsBeforeTheClosedStreams() throws IOException {
    openStore("a").saveState(COMPLETE_STATE);
    byte[] current = disks.get("a").readFile(RunLayout.STATE_FILE).orElseThrow();
    int contentLength = current.length - Checksums.BYTES - Integer.BYTES;
    ByteBuffer released = ByteBuffer.wrap(Arrays.copyOf(current, contentLength + Checksums.BYTES));
    released.putInt(contentLength, Checksums.computeChecksum(current, 0, contentLength));
    disks.get("a").writeFile(RunLayout.STATE_FILE, released.array());

    assertThat(openStore("a").getState()).isEqualTo(COMPLETE_STATE);
  }

  @Test
  void decodesOnlyTheOverlappingSegmentOfAPeerAndStoresTheOthersUnchanged() throws IOException {
    RecorderStore peer = createFilledStore("peer", 3, 200);
    RecorderStore store = createFilledStore("a", 3, 5);

    copyMissingBatches(peer, store);

    assertThat(readAllBatches("a")).containsExactlyInAnyOrderElementsOf(readAllBatches("peer"));
    String name = RunLayout.getSegmentName(5);
    assertThat(root.resolve("a").resolve(name))
        .hasSameBinaryContentAs(root.resolve("peer").resolve(name));
  }

  @Test
  void scrubberReturnsToOldFilesWhileSeveralAreAddedInEachInterval() throws IOException {
    RecorderStore store = createFilledStore("a", 1, 1000);
    long fileCount = disks.get("a").listFiles().size();
    store.verifyNextFiles();
    executor.runAllTasks();
    flipMiddleByte("a", RunLayout.getSegmentName(2));

    assertThatThrownBy(
            () -> {
              while (disks.get("a").listFiles().size() < 3 * fileCount) {
                for (int count = 0; count < 100; count++) {
                  store.append(TestBatches.createBatch(0, store.getLength(0)));
                }
                store.verifyNextFiles();
                executor.runAllTasks();
              }
            })
        .isInstanceOf(DamagedFileException.class);
  }

  @Test
  void keepsALogThatCannotBeCompacted() throws IOException {
    RecorderStore store = openStore("a");
    Batch malformed = new Batch(0, 0, new byte[] {1, 2, 3});
    store.append(malformed);

    store.storeSeal(new SealedLengths(1, store.getLengths()), () -> {});
    executor.runAllTasks();

    assertThat(disks.get("a").listFiles()).contains(RunLayout.SEAL_FILE).doesNotContain("reserve");
    assertThat(readAllBatches("a")).containsExactly(malformed);
  }

  @Test
  void signalsLowSpaceBeforeItRefusesWorkersAndNeverRefusesControlStreams() throws IOException {
    RecorderStore store = openStore("a");
    boolean wasLowWhileAccepting = false;
    for (int sequence = 0; store.hasSpaceFor(0); sequence++) {
      wasLowWhileAccepting |= store.getUsage().lowSpace();
      store.append(new Batch(0, sequence, new byte[20_000]));
      store.measureSpace();
    }

    assertThat(wasLowWhileAccepting).isTrue();
    assertThat(store.hasSpaceToCatchUp(0)).isTrue();
    assertThat(store.getUsage().usedBytes()).isLessThan(MAX_BYTES);
    assertThat(store.hasSpaceFor(StreamIds.getControlStream(1))).isTrue();
    assertThat(disks.get("a").listFiles()).doesNotContain("reserve");
  }

  @Test
  void pausesCatchUpUntilTheFileSystemHasRoomForAReply() throws IOException {
    AtomicLong freeBytes = new AtomicLong(30_000);
    FileDisk files = new FileDisk(root.resolve("a"));
    disks.put("a", files);
    InvocationHandler limitSpace =
        (_, method, arguments) ->
            method.getName().equals("getFreeBytes")
                ? (Object) freeBytes.get()
                : method.invoke(files, arguments);
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, limitSpace);
    RecorderStore store = openStore(disk);
    FetchReply reply = new FetchReply(1, List.of(new Batch(0, 0, new byte[40_000])));

    store.install(reply, () -> {});
    assertThat(store.getLength(0)).isZero();
    assertThat(store.hasSpaceToCatchUp(0)).isFalse();

    freeBytes.set(100_000);
    store.measureSpace();
    assertThat(store.hasSpaceToCatchUp(0)).isTrue();
    store.install(reply, () -> {});
    assertThat(store.getLength(0)).isOne();
  }

  @Test
  void reportsAFullBacklogUntilCompactionCatchesUp() throws IOException {
    RecorderStore store = openStore("a");
    for (int sequence = 0;
        sequence < 10_000 && store.getCompactionBacklog().countFreeLogs() > 0;
        sequence++) {
      store.append(TestBatches.createBatch(0, sequence));
    }

    // One more log is being compacted, and one is open.
    assertThat(disks.get("a").listFiles())
        .filteredOn(name -> name.endsWith(".log"))
        .hasSize(Compactor.MAX_QUEUED_LOGS_PER_THREAD + 2);
    executor.runAllTasks();
    assertThat(store.getCompactionBacklog().logCount()).isZero();
  }

  @Test
  void refusesTheDirectoryOfAnotherRun() throws IOException {
    createFilledStore("a", 1, 10);
    StoreOptions otherRun =
        new StoreOptions("other", new Membership(2, 3), MAX_BYTES, LOG_BYTES, 1);

    assertThatThrownBy(() -> new RecorderStore(disks.get("a"), otherRun, executor))
        .hasMessageContaining("belongs to recorder 2 of 3 of run 'test'");
    assertThat(readAllBatches("a")).hasSize(10);
  }

  private RecorderStore openStore(String name) throws IOException {
    if (!disks.containsKey(name)) {
      disks.put(name, new FileDisk(root.resolve(name)));
    }
    return openStore(disks.get(name));
  }

  private RecorderStore openStore(Disk disk) {
    StoreOptions options = new StoreOptions("test", new Membership(2, 3), MAX_BYTES, LOG_BYTES, 1);
    stores.add(new RecorderStore(disk, options, executor));
    return stores.getLast();
  }

  private RecorderStore createFilledStore(String name, int streamCount, int length)
      throws IOException {
    RecorderStore store = openStore(name);
    store.saveState(COMPLETE_STATE);
    for (int i = 0; i < streamCount * length; i++) {
      store.append(TestBatches.createBatch(i % streamCount, i / streamCount));
    }
    store.sync();
    executor.runAllTasks();
    return store;
  }

  /** Returns the number of requests that it took. */
  private int copyMissingBatches(RecorderStore source, RecorderStore target) {
    int requestCount = 0;
    while (target.countMissing(source.getLengths()) > 0) {
      source.read(
          new Fetch(requestCount++, target.getLengths()),
          reply -> target.install(reply, target::sync));
      executor.runAllTasks();
    }
    return requestCount;
  }

  private void flipMiddleByte(String directoryName, String fileName) throws IOException {
    Path file = root.resolve(directoryName).resolve(fileName);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private List<Batch> readAllBatches(String name) {
    return TestBatches.readAllBatches(disks.get(name));
  }
}
