package io.isoproof.checker.storage;

/** Reads the records of a {@link VarintWriter}. One thread owns an instance. */
public final class VarintReader {
  private long address;

  public long getAddress() {
    return address;
  }

  public void setAddress(long address) {
    this.address = address;
  }

  public long readUnsigned() {
    long word = NativeMemory.getLong(address);
    int byteCount = Long.numberOfTrailingZeros(word) + 1;
    if (byteCount > Long.BYTES) {
      address += Long.BYTES + 1;
      return NativeMemory.getLong(address - Long.BYTES);
    }
    address += byteCount;
    return (word >>> byteCount) & ((1L << (byteCount * VarintWriter.BITS_PER_BYTE)) - 1);
  }

  public int readCount() {
    return (int) readUnsigned();
  }

  public long readSigned() {
    long value = readUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }
}
