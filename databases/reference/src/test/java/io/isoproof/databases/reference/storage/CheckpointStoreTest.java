package io.isoproof.databases.reference.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.EngineFixture;
import io.isoproof.databases.reference.protocol.EncodedLists;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointStoreTest {
  @TempDir private Path directory;

  @Test
  void restartRecoversExactlyTheStateAtTheCheckpointPosition() throws Exception {
    try (var store = new EngineFixture(directory)) {
      store.commitTransaction("a1=1 a2=1");
      Checkpoint checkpoint = store.engine.pollCheckpoint(1);
      store.commitTransaction("a1=2 a3=2");
      store.checkpoints.writeCheckpoint(checkpoint);
    }
    try (var store = new EngineFixture(directory)) {
      assertThat(store.checkpoints.getPosition()).isEqualTo(new LogPosition(1, 1));
      assertThat(store.executeTransaction("r1 r2 r3")).isEqualTo("[1] [1] []");
    }
  }

  @Test
  void evictedDocumentCanBeReadAndExtended() throws Exception {
    try (var store = new EngineFixture(directory)) {
      commitAndCheckpoint(store, "a1=1");
      assertThat(commitAndCheckpoint(store, "a2=2").documents())
          .extracting(Map.Entry::getKey)
          .containsExactly(2L);
      assertThat(store.executeTransaction("r1")).isEqualTo("[1]");
      store.commitTransaction("a1=3");
      assertThat(store.executeTransaction("r1 r2")).isEqualTo("[1, 3] [2]");
    }
  }

  @Test
  void prefetchedDocumentIsIgnoredAfterANewerVersionWasEvicted() throws Exception {
    try (var store = new EngineFixture(directory)) {
      commitAndCheckpoint(store, "a1=1");
      PrefetchedDocuments prefetched = store.documents.prefetchDocuments(new long[] {1});
      commitAndCheckpoint(store, "a1=2");
      commitAndCheckpoint(store, "a2=1");
      store.documents.usePrefetched(prefetched);
      assertThat(store.documents.readVersion(1, Long.MAX_VALUE))
          .isEqualTo(ByteBuffer.wrap(new byte[] {1, 2}));
    }
  }

  @Test
  void prefetchOfKeyRangesEqualsSingleReads() throws Exception {
    try (var store = new CheckpointStore(directory)) {
      Random random = new Random(1);
      for (int logIndex = 1; logIndex <= 3; logIndex++) {
        byte version = (byte) logIndex;
        store.writeCheckpoint(
            new Checkpoint(
                new LogPosition(1, logIndex),
                random
                    .longs(300, -300, 300)
                    .mapToObj(
                        key -> Map.entry(key, ByteBuffer.wrap(new byte[] {version, (byte) key})))
                    .toList()));
      }
      for (int keyCount : new int[] {1, 100, 1_000, 10_000}) {
        long[] keys = random.longs(keyCount, -400, 400).toArray();
        assertPrefetchEqualsSingleReads(store, keys);
        assertPrefetchEqualsSingleReads(store, Arrays.stream(keys).distinct().toArray());
        assertPrefetchEqualsSingleReads(store, Arrays.stream(keys).map(Math::abs).toArray());
      }
    }
  }

  @Test
  void appliedListsComeFromMemoryAndFromPagesInAnyOrder() throws Exception {
    try (var store = new EngineFixture(directory)) {
      commitAndCheckpoint(store, "a-1=1 a0=2 a31=3 a32=4");
      commitAndCheckpoint(store, "a0=5 a30=6");
      commitAndCheckpoint(store, "a500=7");
      store.commitTransaction("a31=300 a33=8");
      List<MicroOperation> reads =
          LongStream.of(33, -1, 0, 1, 30, 31, 32, 64, 500)
              .<MicroOperation>mapToObj(MicroOperation.Read::new)
              .toList();

      EncodedLists lists = new EncodedLists();
      store.engine.readAppliedLists(reads.stream().mapToLong(MicroOperation::key).toArray(), lists);
      lists.decodeLists(reads::get);

      assertThat(reads)
          .extracting(read -> Arrays.toString(((MicroOperation.Read) read).getResult()))
          .containsExactly("[8]", "[1]", "[2, 5]", "[]", "[6]", "[3, 300]", "[4]", "[]", "[7]");
    }
  }

  @Test
  void importAppliesAllChangesOrNone() throws Exception {
    try (var source = new EngineFixture(directory.resolve("source"));
        var target = new EngineFixture(directory.resolve("target"))) {
      commitAndCheckpoint(source, "a100=1 a1=1 a2=1");
      LogPosition base = commitAndCheckpoint(target, "a100=1 a1=1 a2=1").position();
      commitAndCheckpoint(source, "a2=2 a3=2");
      byte[] changes = exportChanges(source, base);
      assertThat(changes).hasSizeLessThan(exportChanges(source, LogPosition.INITIAL).length);

      assertThatThrownBy(() -> importChanges(target, Arrays.copyOf(changes, changes.length - 4)))
          .isInstanceOf(EOFException.class);
      assertThat(target.checkpoints.getPosition()).isEqualTo(base);
      assertThat(target.executeTransaction("r3")).isEqualTo("[]");

      importChanges(target, changes);
      assertThat(target.checkpoints.getPosition()).isEqualTo(source.checkpoints.getPosition());
      assertThat(target.executeTransaction("r1 r2 r3 r100")).isEqualTo("[1] [1, 2] [2] [1]");
    }
  }

  private static void assertPrefetchEqualsSingleReads(CheckpointStore store, long[] keys) {
    PrefetchedDocuments documents = store.prefetchDocuments(keys);
    for (long key : keys) {
      assertThat(documents.elements().get(key))
          .as("key %d", key)
          .isEqualTo(store.readElements(key));
    }
  }

  private static Checkpoint commitAndCheckpoint(EngineFixture store, String transaction)
      throws Exception {
    store.commitTransaction(transaction);
    Checkpoint checkpoint = store.engine.pollCheckpoint(1);
    store.checkpoints.writeCheckpoint(checkpoint);
    return checkpoint;
  }

  private static byte[] exportChanges(EngineFixture store, LogPosition base) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    store.checkpoints.exportChanges(base.index(), new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private static void importChanges(EngineFixture store, byte[] changes) throws IOException {
    store.checkpoints.importChanges(new DataInputStream(new ByteArrayInputStream(changes)));
    store.engine.resetToCheckpoint();
  }
}
