package io.isoproof.history.digest;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the digests of a history, which may be growing. It decodes each record and block once. One
 * thread owns an instance.
 */
public final class DigestFinder {
  private final HistorySource history;
  private final Int2IntOpenHashMap decodedCountsByStream = new Int2IntOpenHashMap();
  private final Map<String, ListDigest> digestsByJson = new HashMap<>();
  private final Map<Integer, Map<Integer, Long>> batchCountsByStream = new HashMap<>();
  private final Set<Map<Integer, Long>> distinctCounts = new HashSet<>();
  private final Map<String, DigestRead> unrankedById = new HashMap<>();
  private final List<DigestRead> reads = new ArrayList<>();
  private int searchedBlockCount;

  public DigestFinder(HistorySource history) {
    this.history = history;
  }

  /** Returns the digests in all blocks, ordered by rank. */
  public List<DigestRead> findReads() {
    Int2IntOpenHashMap countsByStream = new Int2IntOpenHashMap();
    for (ControlRecord control : history.getControlRecords()) {
      int position = countsByStream.addTo(control.stream(), 1);
      if (position >= decodedCountsByStream.get(control.stream())
          && DigestRecord.isDigestRecord(control)) {
        decodeRecord(control);
      }
    }
    decodedCountsByStream.putAll(countsByStream);
    TransactionBlock block = new TransactionBlock();
    while (searchedBlockCount < history.getBlockCount()) {
      searchBlock(searchedBlockCount++, block);
    }
    return List.copyOf(reads);
  }

  private void decodeRecord(ControlRecord control) {
    DigestRecord record = DigestRecord.decodeJson(control.json(), digestsByJson);
    if (record.batchCounts() != null) {
      batchCountsByStream.put(control.stream(), record.batchCounts());
      distinctCounts.add(record.batchCounts());
    }
    Map<Integer, Long> batchCounts = batchCountsByStream.get(control.stream());
    if (batchCounts != null) {
      unrankedById.put(record.transaction(), new DigestRead(-1, batchCounts, record.digest()));
    }
  }

  private void searchBlock(int blockIndex, TransactionBlock block) {
    // A digest is recorded after the batches to which it refers, and before its own completion.
    if (distinctCounts.stream()
        .allMatch(counts -> history.selectRowsAfter(blockIndex, counts).isEmpty())) {
      return;
    }
    history.readOperations(blockIndex, block);
    List<Integer> rows = listRowsWithoutOperations(block);
    List<RecordedTransaction> transactions =
        rows.isEmpty() ? List.of() : history.readRows(blockIndex, rows, block);
    for (int offset = 0; offset < rows.size(); offset++) {
      DigestRead read = unrankedById.get(transactions.get(offset).id());
      if (read != null) {
        long rank = history.getBlockBase(blockIndex) + rows.get(offset);
        reads.add(new DigestRead(rank, read.batchCounts(), read.digest()));
      }
    }
  }

  private static List<Integer> listRowsWithoutOperations(TransactionBlock block) {
    int[] offsets = block.getOperationOffsets();
    return IntStream.range(0, block.getRowCount())
        .filter(
            row ->
                offsets[row] == offsets[row + 1]
                    && block.getSweepKind(row) == SweepKind.PINNED
                    && block.getOutcomes()[row] == TransactionBlock.OK)
        .boxed()
        .toList();
  }
}
