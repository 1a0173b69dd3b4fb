package io.isoproof.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The transactions of a block that {@link BlockEncoder} stored, created on access. Immutable. */
final class DecodedTransactions extends AbstractList<RecordedTransaction> {
  private final TransactionBlock block = new TransactionBlock();
  private final byte[] encoded;
  private final long[] ids;
  private final int[] textOffsets;

  DecodedTransactions(ByteReader reader) {
    BlockCodec.readColumns(reader, block);
    BlockCodec.readWallTimes(reader, block);
    encoded = reader.getBytes();
    ids = new long[block.getRowCount()];
    textOffsets = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = (row == 0 ? 0 : ids[row - 1]) + reader.readSigned();
      textOffsets[row] = reader.getPosition();
      reader.skipBytes(reader.readCount("node length"));
      reader.skipBytes(reader.readCount("error length"));
    }
  }

  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public RecordedTransaction get(int row) {
    Objects.checkIndex(row, ids.length);
    ByteReader texts = new ByteReader(encoded, textOffsets[row], encoded.length);
    String node = readDisplayText(texts);
    String error = readDisplayText(texts);
    return new RecordedTransaction(
        Long.toString(ids[row]),
        block.getProcesses()[row],
        Outcome.fromCode(block.getOutcomes()[row]),
        block.getSweepKind(row),
        listMicroOperations(row),
        new Timing(
            0,
            block.getEarliestStarts()[row],
            block.getLatestEnds()[row],
            block.getWallStartMicros()[row],
            block.getLatencyMicros()[row]),
        node,
        error,
        null);
  }

  private List<MicroOperation> listMicroOperations(int row) {
    int[] offsets = block.getOperationOffsets();
    MicroOperation[] operations = new MicroOperation[offsets[row + 1] - offsets[row]];
    Arrays.setAll(operations, index -> getMicroOperation(offsets[row] + index));
    return List.of(operations);
  }

  private MicroOperation getMicroOperation(int operation) {
    long key = block.getKeys()[block.getKeyIndexes()[operation]];
    long argument = block.getArguments()[operation];
    return switch (block.getKinds()[operation]) {
      case TransactionBlock.APPEND -> new MicroOperation.Append(key, argument);
      case TransactionBlock.READ ->
          new MicroOperation.Read(
              key,
              new LongImmutableList(
                  block.getElements(),
                  TransactionBlock.getReadOffset(argument),
                  TransactionBlock.getReadLength(argument)),
              QueryKind.fromCode(block.getQueryKinds()[operation]));
      default -> new MicroOperation.Read(key, null);
    };
  }

  /** Returns a string's content, the source text of any other value, or null for no value. */
  private static @Nullable String readDisplayText(ByteReader reader) {
    int length = reader.readCount("text length");
    // The text decides nothing, so bytes of another encoding become replacement characters.
    String text = new String(reader.getBytes(), reader.getPosition(), length, UTF_8);
    reader.skipBytes(length);
    if (text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"")) {
      return StringLiterals.unescapeText(text.substring(1, text.length() - 1));
    }
    return text.isEmpty() ? null : text;
  }
}
