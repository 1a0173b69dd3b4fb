package io.isoproof.history.storage;

import io.isoproof.history.Gap;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.Checksums;
import java.util.ArrayList;
import java.util.List;

/**
 * What the seal of an imported history keeps about its original form.
 *
 * @param sharedClock whether all stamps are on one clock, so that no clock samples are needed
 * @param hasMissingIndexes whether the original's indexes show that operations were removed
 * @param gaps the gaps of the original
 * @param names the display names of the keys and elements from {@code firstNameCode} on
 */
public record ImportMetadata(
    boolean sharedClock,
    boolean hasMissingIndexes,
    List<Gap> gaps,
    long firstNameCode,
    List<String> names) {
  /** The metadata of a recorded run. */
  public static final ImportMetadata NONE =
      new ImportMetadata(false, false, List.of(), 0, List.of());

  private static final int SHARED_CLOCK_FLAG = 1;
  private static final int MISSING_INDEXES_FLAG = 2;

  /** Returns a key or element as the original wrote it. */
  public String formatValue(long value) {
    return Long.compareUnsigned(value - firstNameCode, names.size()) < 0
        ? names.get((int) (value - firstNameCode))
        : Long.toString(value);
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(
        (sharedClock ? SHARED_CLOCK_FLAG : 0) | (hasMissingIndexes ? MISSING_INDEXES_FLAG : 0));
    writer.writeUnsigned(gaps.size());
    for (Gap gap : gaps) {
      writer.writeString(gap.location());
      writer.writeSigned(gap.first());
      writer.writeSigned(gap.last());
      writer.writeString(gap.description());
    }
    writer.writeSigned(firstNameCode);
    writer.writeUnsigned(names.size());
    for (String name : names) {
      writer.writeString(name);
      ByteReader.checkBound(
          "the byte count of all keys, elements and processes that are not integers",
          (long) writer.getSize() + Checksums.BYTES,
          Seal.MAX_FILE_BYTES);
    }
  }

  static ImportMetadata readFrom(ByteReader reader) {
    int flags = reader.readBoundedInt("import flags", SHARED_CLOCK_FLAG | MISSING_INDEXES_FLAG);
    List<Gap> gaps = new ArrayList<>();
    for (int remaining = reader.readCount("gap count"); remaining > 0; remaining--) {
      gaps.add(
          new Gap(
              reader.readString(), reader.readSigned(), reader.readSigned(), reader.readString()));
    }
    long firstNameCode = reader.readSigned();
    List<String> names = new ArrayList<>();
    for (int remaining = reader.readCount("name count"); remaining > 0; remaining--) {
      names.add(reader.readString());
    }
    return new ImportMetadata(
        (flags & SHARED_CLOCK_FLAG) != 0,
        (flags & MISSING_INDEXES_FLAG) != 0,
        gaps,
        firstNameCode,
        names);
  }
}
