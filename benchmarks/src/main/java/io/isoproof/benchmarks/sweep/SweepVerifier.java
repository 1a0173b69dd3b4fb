package io.isoproof.benchmarks.sweep;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.history.digest.RangeSums;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Map;

/** Compares the recorded reads of a sweep with the contents of the store. */
final class SweepVerifier {
  private SweepVerifier() {}

  /** Throws unless {@code history} reads every key, and each read starts with the key's list. */
  static void verifyHistory(HistorySource history, StoreContents contents) {
    LongSet readKeys = verifyReads(history, contents);
    if (readKeys.size() != contents.countKeys()) {
      throw new IllegalStateException(
          "wrong answer: the history reads "
              + readKeys.size()
              + " of "
              + contents.countKeys()
              + " keys");
    }
  }

  /**
   * Throws unless the digests stand for the stored list of each key that {@code history} does not
   * read.
   */
  static void verifyDigests(
      HistorySource history, Map<Integer, RangeDigest> digestsByRange, StoreContents contents) {
    LongSet readKeys = verifyReads(history, contents);
    RangeSums sums = new RangeSums();
    SweepShare allKeys =
        new SweepShare(contents.keySpace(), contents.transactionCount(), 0, 1, 1 << 16);
    for (LongList keys = allKeys.pollChunk(); !keys.isEmpty(); keys = allKeys.pollChunk()) {
      keys.longStream()
          .filter(key -> !readKeys.contains(key))
          .forEach(
              key -> {
                long[] values = contents.generateList(key);
                sums.addList(key, values, values.length, 1);
              });
    }
    int mismatchCount = sums.listMismatches(digestsByRange).size();
    if (mismatchCount > 0) {
      throw new IllegalStateException(
          "wrong answer: " + mismatchCount + " digests differ from the stored lists");
    }
  }

  private static LongSet verifyReads(HistorySource history, StoreContents contents) {
    LongSet readKeys = new LongOpenHashSet();
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      history.readBlock(blockIndex, block);
      for (int operation = 0; operation < block.getOperationCount(); operation++) {
        if (block.getKinds()[operation] == TransactionBlock.READ) {
          long key = block.getKeys()[block.getKeyIndexes()[operation]];
          if (!startsWith(block, block.getArguments()[operation], contents.generateList(key))) {
            throw new IllegalStateException(
                "wrong answer: the read of key " + key + " differs from the stored list");
          }
          readKeys.add(key);
        }
      }
    }
    return readKeys;
  }

  /** A read can be longer than {@code expected}, because each process first commits an append. */
  private static boolean startsWith(TransactionBlock block, long read, long[] expected) {
    int offset = TransactionBlock.getReadOffset(read);
    return TransactionBlock.getReadLength(read) >= expected.length
        && Arrays.equals(
            block.getElements(), offset, offset + expected.length, expected, 0, expected.length);
  }
}
