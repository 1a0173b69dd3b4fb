package io.isoproof.history.segment;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the node of each row from the section that {@link DetailEncoder} writes. */
public final class SegmentNodes {
  private SegmentNodes() {}

  /** Returns the node of each row of {@code block}, as {@link RowDecoder#decodeRows} left it. */
  public static List<@Nullable String> decodeNodes(Segment segment, TransactionBlock block) {
    ColumnReader columns = segment.readSection(Section.DETAILS);
    List<String> strings = readDictionary(columns);
    columns.skipColumn(); // Invocations.
    long[] positions = readNodePositions(columns, block, strings.size());
    @Nullable String[] nodes = new String[block.getRowCount()];
    for (int row = 0; row < nodes.length; row++) {
      nodes[row] = positions[row] == 0 ? null : strings.get((int) positions[row] - 1);
    }
    return Arrays.asList(nodes);
  }

  static List<String> readDictionary(ColumnReader columns) {
    List<String> strings = new ArrayList<>();
    ByteReader dictionary = columns.readBlob();
    while (dictionary.getRemaining() > 0) {
      strings.add(dictionary.readString());
    }
    return strings;
  }

  /** Returns each row's position in the dictionary, from 1. Position 0 stands for null. */
  static long[] readNodePositions(ColumnReader columns, TransactionBlock block, int stringCount) {
    long[] positions = columns.readColumn(block.getRowCount());
    Long2IntOpenHashMap positionsByProcess = new Long2IntOpenHashMap();
    for (int row = 0; row < block.getRowCount(); row++) {
      long process = block.getProcesses()[row];
      long change = positions[row];
      positions[row] ^= positionsByProcess.get(process);
      if (change != 0) {
        positionsByProcess.put(
            process, (int) checkBound("node index", positions[row], stringCount));
      }
    }
    return positions;
  }
}
