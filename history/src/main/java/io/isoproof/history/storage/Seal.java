package io.isoproof.history.storage;

import io.isoproof.history.Gap;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The list of a run's streams and their final lengths. The seal with the highest epoch applies.
 *
 * @param batchCounts the number of batches in each stream, by stream ID
 * @param sharedClock true for an imported history, whose stamps are all on one clock
 * @param gaps the gaps that an imported history had in its original form
 */
public record Seal(int epoch, Map<Integer, Long> batchCounts, boolean sharedClock, List<Gap> gaps) {
  private static final int VERSION = 1;

  public Seal {
    batchCounts = Collections.unmodifiableMap(new TreeMap<>(batchCounts));
    gaps = List.copyOf(gaps);
  }

  /** Creates the seal of a recorded run. */
  public Seal(int epoch, Map<Integer, Long> batchCounts) {
    this(epoch, batchCounts, false, List.of());
  }

  /** Returns the contents of the seal file. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(VERSION);
    writer.writeSigned(epoch);
    writer.writeUnsigned(batchCounts.size());
    batchCounts.forEach(
        (stream, batchCount) -> {
          writer.writeSigned(stream);
          writer.writeUnsigned(batchCount);
        });
    writer.writeByte(sharedClock ? 1 : 0);
    writer.writeUnsigned(gaps.size());
    for (Gap gap : gaps) {
      writer.writeString(gap.location());
      writer.writeSigned(gap.first());
      writer.writeSigned(gap.last());
      writer.writeString(gap.description());
    }
    return writer.toChecksummedArray();
  }

  /** Parses a seal file, or throws {@link io.isoproof.history.HistoryFormatException}. */
  public static Seal fromBytes(byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    reader.readVersion("seal", VERSION);
    int epoch = reader.readSignedInt();
    Map<Integer, Long> batchCounts = new TreeMap<>();
    for (int remaining = reader.readCount("stream count"); remaining > 0; remaining--) {
      batchCounts.put(
          reader.readSignedInt(), reader.readBoundedLong("batch count", Batch.MAX_SEQUENCE));
    }
    boolean sharedClock = reader.readBoundedInt("shared clock flag", 1) == 1;
    List<Gap> gaps = new ArrayList<>();
    for (int remaining = reader.readCount("gap count"); remaining > 0; remaining--) {
      gaps.add(
          new Gap(
              reader.readString(), reader.readSigned(), reader.readSigned(), reader.readString()));
    }
    reader.requireEnd();
    return new Seal(epoch, batchCounts, sharedClock, gaps);
  }
}
