package io.isoproof.history.storage;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;

/**
 * A recorder's position in its group. A recorder writes this file once it has caught up for the
 * first time, so a directory without it does not count toward the majority that shows an unsealed
 * history to be whole.
 */
public record Membership(int recorderIndex, int recorderCount) {
  private static final int VERSION = 1;

  /** Returns the contents of the membership file. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(VERSION);
    writer.writeUnsigned(recorderCount);
    writer.writeUnsigned(recorderIndex);
    return writer.toChecksummedArray();
  }

  /** Parses a membership file, or throws {@link io.isoproof.history.HistoryFormatException}. */
  public static Membership fromBytes(byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    reader.readVersion("membership", VERSION);
    int recorderCount = reader.readBoundedInt("recorder count", Integer.MAX_VALUE);
    int recorderIndex = reader.readBoundedInt("recorder index", recorderCount - 1);
    reader.requireEnd();
    return new Membership(recorderIndex, recorderCount);
  }
}
