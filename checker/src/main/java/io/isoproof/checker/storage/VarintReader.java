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
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = NativeMemory.getByte(address++);
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readCount() {
    return (int) readUnsigned();
  }

  public long readSigned() {
    long value = readUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }
}
