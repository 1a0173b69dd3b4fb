package io.isoproof.benchmarks.sweep;

import io.isoproof.databases.reference.protocol.Varints;
import io.isoproof.databases.reference.storage.Checkpoint;
import io.isoproof.databases.reference.storage.CheckpointStore;
import io.isoproof.databases.reference.storage.LogPosition;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListSum;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.SweepShare;
import io.isoproof.workload.generator.UniqueNumbers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Synthetic lists for the keys that a run with the invocation {@code counts} uses.
 *
 * @param streamCount the number of worker processes whose values the lists contain
 */
record StoreContents(KeyLayout layout, InvocationCounts counts, int streamCount) {
  /** The mean is 25, because about 78% of a key's 32 appends commit. */
  private static final int MIN_LIST_LENGTH = 18;

  private static final int MAX_LIST_LENGTH = 32;
  private static final int KEYS_PER_CHECKPOINT = 250_000;

  long countKeys() {
    return layout.countKeys(counts);
  }

  long[] generateList(long key) {
    SplittableRandom random = new SplittableRandom(key);
    long[] values = new long[random.nextInt(MIN_LIST_LENGTH, MAX_LIST_LENGTH + 1)];
    int[] appendCounts = new int[streamCount];
    for (int index = 0; index < values.length; index++) {
      int streamId = random.nextInt(streamCount);
      values[index] = UniqueNumbers.encodeNumber(streamId, ++appendCounts[streamId]);
    }
    return values;
  }

  List<Integer> listOlderRanges() {
    return layout.listRetiredRanges(counts);
  }

  LongList listOlderKeys(int range) {
    return layout.listRetiredKeys(range, counts);
  }

  /** Returns what a checker that has a read of every list would expect. */
  ExpectedDigests computeDigests() {

    return new ExpectedDigests(
        Map.of(),
        listOlderRanges().parallelStream()
            .map(
                range -> {
                  ListSum sum = new ListSum();
                  listOlderKeys(range).forEach(key -> sum.addList(key, generateList(key)));
                  return sum.createDigest(KeyRanges.getFirstKey(range), List.of());
                })
            .toList());
  }

  /** Writes the same checkpoint for each node. Table files are immutable, so nodes share them. */
  void writeCheckpoints(List<Path> nodeDirectories) throws IOException {
    Path source = nodeDirectories.getFirst();
    writeDocuments(source.resolve("checkpoint"));
    for (Path target : nodeDirectories.subList(1, nodeDirectories.size())) {
      try (Stream<Path> files = Files.walk(source)) {
        for (Path file : files.toList()) {
          Path copy = target.resolve(source.relativize(file));
          if (file.toString().endsWith(".sst")) {
            Files.createLink(copy, file);
          } else {
            Files.copy(file, copy);
          }
        }
      }
    }
  }

  private void writeDocuments(Path directory) throws IOException {
    SweepShare allKeys =
        new SweepShare(layout, InvocationCounts.ZERO, counts, 0, 1, KEYS_PER_CHECKPOINT);
    try (CheckpointStore store = new CheckpointStore(directory)) {
      long logIndex = 0;
      for (Iterator<LongList> chunks = allKeys.streamChunks().iterator(); chunks.hasNext(); ) {
        LongList keys = chunks.next();
        store.writeCheckpoint(
            new Checkpoint(
                new LogPosition(1, ++logIndex),
                keys.longParallelStream()
                    .mapToObj(key -> Map.entry(key, encodeList(key)))
                    .toList()));
      }
    }
  }

  private ByteBuffer encodeList(long key) {
    ByteBuf elements = Unpooled.buffer();
    for (long value : generateList(key)) {
      Varints.writeLong(elements, value);
    }
    return elements.nioBuffer();
  }
}
