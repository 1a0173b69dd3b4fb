package io.isoproof.history.storage;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import java.util.Map;

/**
 * A recorder's position in its group. A recorder writes this file once it has caught up for the
 * first time, so a directory without it does not count toward the majority that shows an unsealed
 * history to be whole.
 *
 * @param batchCounts how many batches of each stream the directory held durably when the file was
 *     written. A directory that holds fewer has lost its end
 * @param requiredCounts stream lengths that the recorder knew to be required and did not hold.
 *     Unless the run's directories together hold them, this one may be an old copy
 */
public record Membership(
    int recorderIndex,
    int recorderCount,
    Map<Integer, Long> batchCounts,
    Map<Integer, Long> requiredCounts) {
  private static final int VERSION = 1;

  /** Creates the membership of a recorder that holds no batch yet. */
  public Membership(int recorderIndex, int recorderCount) {
    this(recorderIndex, recorderCount, Map.of());
  }

  /** Creates a membership with empty {@code requiredCounts}. */
  public Membership(int recorderIndex, int recorderCount, Map<Integer, Long> batchCounts) {
    this(recorderIndex, recorderCount, batchCounts, Map.of());
  }

  /** Returns the contents of the membership file. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(VERSION);
    writer.writeUnsigned(recorderCount);
    writer.writeUnsigned(recorderIndex);
    BatchCounts.writeCounts(writer, batchCounts);
    if (!requiredCounts.isEmpty()) {
      BatchCounts.writeCounts(writer, requiredCounts);
    }
    return writer.toChecksummedArray();
  }

  /** Parses a membership file, or throws {@link io.isoproof.history.HistoryFormatException}. */
  public static Membership fromBytes(byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    reader.readVersion("membership", VERSION);
    int recorderCount = reader.readBoundedInt("recorder count", Integer.MAX_VALUE);
    int recorderIndex = reader.readBoundedInt("recorder index", recorderCount - 1);
    Map<Integer, Long> batchCounts = BatchCounts.readCounts(reader);
    Map<Integer, Long> requiredCounts =
        reader.getRemaining() > 0 ? BatchCounts.readCounts(reader) : Map.of();
    reader.requireEnd();
    return new Membership(recorderIndex, recorderCount, batchCounts, requiredCounts);
  }
}
