package io.isoproof.benchmarks.sweep;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.workload.generator.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Set;

/** Compares the recorded reads of a sweep with the contents of the store. */
final class SweepVerifier {
  private SweepVerifier() {}

  /** Throws unless {@code history} has the stored list of every key, or a digest of it. */
  static void verifyHistory(HistorySource history, StoreContents contents) {
    LongSet readKeys = verifyReads(history, contents);
    Set<ListDigest> expectedDigests = Set.copyOf(contents.computeDigests().digests());

    for (DigestRead read : new DigestFinder(history).findReads()) {
      if (!expectedDigests.contains(read.digest())) {
        throw new IllegalStateException(
            "wrong answer: " + read.digest() + " differs from the stored lists");
      }
      readKeys.addAll(contents.listOlderKeys(KeyRanges.findRange(read.digest().firstKey())));
    }
    if (readKeys.size() != contents.countKeys()) {
      throw new IllegalStateException(
          "wrong answer: the history reads %d of %d keys"
              .formatted(readKeys.size(), contents.countKeys()));
    }
  }

  private static LongSet verifyReads(HistorySource history, StoreContents contents) {
    LongSet readKeys = new LongOpenHashSet();
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      history.readBlock(blockIndex, block);
      for (int operation = 0; operation < block.getOperationCount(); operation++) {
        long key = block.getKeys()[block.getKeyIndexes()[operation]];
        if (block.getKinds()[operation] == TransactionBlock.READ && !KeyLayout.isMarkerKey(key)) {
          if (!matchesList(block, block.getArguments()[operation], contents.generateList(key))) {
            throw new IllegalStateException(
                "wrong answer: the read of key " + key + " differs from the stored list");
          }
          readKeys.add(key);
        }
      }
    }
    return readKeys;
  }

  private static boolean matchesList(TransactionBlock block, long read, long[] expected) {
    int offset = TransactionBlock.getReadOffset(read);
    return TransactionBlock.getReadLength(read) == expected.length
        && Arrays.equals(
            block.getElements(), offset, offset + expected.length, expected, 0, expected.length);
  }
}
