package io.isoproof.history.digest;

import static java.util.stream.Collectors.groupingBy;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A transaction of the sweep whose result is a digest. It read each key that {@code digest}
 * includes and that a completion in the first {@code batchCounts} batches names. Each of these
 * reads returned the longest list that such a completion has for the key.
 */
public record DigestRead(long rank, Map<Integer, Long> batchCounts, ListDigest digest) {
  public static boolean hasDigests(HistorySource history) {
    return history.getControlRecords().stream().anyMatch(DigestRecord::isDigestRecord);
  }

  /** Returns the digests in the blocks from {@code firstBlockIndex} on, ordered by rank. */
  public static List<DigestRead> findReads(HistorySource history, int firstBlockIndex) {
    Map<String, DigestRead> unrankedById = decodeRecords(history);
    Set<Map<Integer, Long>> distinctCounts = new HashSet<>();
    unrankedById.values().forEach(read -> distinctCounts.add(read.batchCounts()));
    List<DigestRead> reads = new ArrayList<>();
    TransactionBlock block = new TransactionBlock();
    for (int index = firstBlockIndex; index < history.getBlockCount(); index++) {
      int blockIndex = index;
      // A digest is recorded after the batches to which it refers.
      if (distinctCounts.stream()
          .allMatch(counts -> history.selectRowsAfter(blockIndex, counts).isEmpty())) {
        continue;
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
    return reads;
  }

  /** Groups {@code reads} by their batch counts. A run with one sweep has one group. */
  public static Collection<List<DigestRead>> groupByBatchCounts(List<DigestRead> reads) {
    return reads.stream()
        .collect(groupingBy(DigestRead::batchCounts, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static Map<String, DigestRead> decodeRecords(HistorySource history) {
    Map<Integer, Map<Integer, Long>> batchCountsByStream = new HashMap<>();
    Map<String, DigestRead> readsById = new HashMap<>();
    for (ControlRecord control : history.getControlRecords()) {
      if (DigestRecord.isDigestRecord(control)) {
        DigestRecord record = DigestRecord.decodeJson(control.json());
        if (record.batchCounts() != null) {
          batchCountsByStream.put(control.stream(), record.batchCounts());
        }
        Map<Integer, Long> batchCounts = batchCountsByStream.get(control.stream());
        if (batchCounts != null) {
          readsById.put(record.transaction(), new DigestRead(-1, batchCounts, record.digest()));
        }
      }
    }
    return readsById;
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
