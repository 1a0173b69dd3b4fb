package io.isoproof.benchmarks.sweep;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** Compares the recorded reads of a sweep with the contents of the store. */
final class SweepVerifier {
  private SweepVerifier() {}

  /** Throws unless {@code history} reads every key, and each read starts with the key's list. */
  static void verifyHistory(HistorySource history, StoreContents contents) {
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
    if (readKeys.size() != contents.countKeys()) {
      throw new IllegalStateException(
          "wrong answer: the history reads "
              + readKeys.size()
              + " of "
              + contents.countKeys()
              + " keys");
    }
  }

  /** A read can be longer than {@code expected}, because each process first commits an append. */
  private static boolean startsWith(TransactionBlock block, long read, long[] expected) {
    int offset = TransactionBlock.getReadOffset(read);
    return TransactionBlock.getReadLength(read) >= expected.length
        && Arrays.equals(
            block.getElements(), offset, offset + expected.length, expected, 0, expected.length);
  }
}
