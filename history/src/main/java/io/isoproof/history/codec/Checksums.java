package io.isoproof.history.codec;

import java.util.zip.CRC32C;

/** The CRC-32C checksum that every binary format uses. */
public final class Checksums {
  public static final int BYTES = Integer.BYTES;

  private Checksums() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
