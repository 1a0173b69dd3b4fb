package io.isoproof.history.storage;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The list of a run's streams and their final lengths. The seal with the highest epoch applies.
 *
 * @param batchCounts the number of batches in each stream, by stream ID
 */
public record Seal(int epoch, Map<Integer, Long> batchCounts, ImportMetadata importMetadata) {
  /** The limit of readers and writers. An imported history's seal holds all display names. */
  public static final int MAX_FILE_BYTES = 2_000_000_000;

  private static final int VERSION = 1;

  public Seal {
    batchCounts = Collections.unmodifiableMap(new TreeMap<>(batchCounts));
  }

  /** Creates the seal of a recorded run. */
  public Seal(int epoch, Map<Integer, Long> batchCounts) {
    this(epoch, batchCounts, ImportMetadata.NONE);
  }

  /**
   * Returns the contents of the seal file, or throws {@link
   * io.isoproof.history.HistoryFormatException} if they exceed {@link #MAX_FILE_BYTES}.
   */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(VERSION);
    writer.writeSigned(epoch);
    BatchCounts.writeCounts(writer, batchCounts);
    importMetadata.writeTo(writer);
    return writer.toChecksummedArray();
  }

  /** Parses a seal file, or throws {@link io.isoproof.history.HistoryFormatException}. */
  public static Seal fromBytes(byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    reader.readVersion("seal", VERSION);
    int epoch = reader.readSignedInt();
    Map<Integer, Long> batchCounts = BatchCounts.readCounts(reader);
    ImportMetadata importMetadata = ImportMetadata.readFrom(reader);
    reader.requireEnd();
    return new Seal(epoch, batchCounts, importMetadata);
  }
}
