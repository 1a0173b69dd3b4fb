package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.key.ElementTable;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A buffer for the part of an archived key that a later read of its whole list needs. Each such
 * late reader that the {@link ArchiveHandle} cannot hold adds a record that points to the one
 * before it, so no record is ever modified. One thread owns an instance.
 */
@SuppressWarnings("EnumOrdinal") // A record never outlives its process.
final class KeySummary {
  private static final int LATE_READER = 1;
  private static final int ACCEPTS_READS = 2;
  private static final int PLACEMENT_SHIFT = 2;
  private static final int FLAG_BITS = 4;
  private static final RecordPlacement[] PLACEMENTS = RecordPlacement.values();

  /** The length of the list that a read is expected to return. */
  int length;

  /** Whether a read of that list gives no finding, and no edge but one from {@link #lastWriter}. */
  boolean acceptsReads;

  RecordPlacement placement = RecordPlacement.RETIRED;

  long lastWriter;
  long detailsAddress;

  /** The late readers that are stored in records, as {@link #packReader}. */
  final LongArrayList lateReaders = new LongArrayList();

  private final ReadAhead readAhead;
  private final VarintWriter writer;
  private final VarintReader reader = new VarintReader();
  private final VersionOrderCodec orderCodec;
  private long[] values = LongArrays.EMPTY_ARRAY;
  private long address;

  KeySummary(VarintWriter writer, ReadAhead readAhead) {
    this.writer = writer;
    this.readAhead = readAhead;
    orderCodec = new VersionOrderCodec(writer, reader);
  }

  static long packReader(long rank, boolean isSweep) {
    return rank << 1 | (isSweep ? 1 : 0);
  }

  static long getReaderRank(long lateReader) {
    return lateReader >>> 1;
  }

  static boolean isSweepReader(long lateReader) {
    return (lateReader & 1) != 0;
  }

  /** Stores the fields and the first {@link #length} of {@code elements}. Returns the address. */
  long storeSummary(ElementTable elements, BumpAllocator allocator) {
    values = LongArrays.grow(values, length, 0);
    for (int index = 0; index < length; index++) {
      values[index] = elements.getValue(index);
    }
    writer.beginRecord(length + 4);
    writer.writeUnsigned(
        (long) length << FLAG_BITS
            | (acceptsReads ? ACCEPTS_READS : 0)
            | placement.ordinal() << PLACEMENT_SHIFT);
    writer.writeSigned(lastWriter);
    writer.writeUnsigned(detailsAddress);
    orderCodec.writeValues(values, length);
    return writer.storeRecord(allocator, ArchiveHandle.ALIGNMENT);
  }

  /** Stores a record with {@code lateReader} that precedes another, and returns its address. */
  long storeLateReader(long nextAddress, long lateReader, BumpAllocator allocator) {
    writer.beginRecord(2);
    writer.writeUnsigned(lateReader << 1 | LATE_READER);
    writer.writeUnsigned(nextAddress);
    return writer.storeRecord(allocator, ArchiveHandle.ALIGNMENT);
  }

  /** Fills this buffer from the records of {@code handle}. */
  void loadSummary(long handle) {
    lateReaders.clear();
    long header = readHeader(ArchiveHandle.getAddress(handle));
    while ((header & LATE_READER) != 0) {
      lateReaders.add(header >>> 1);
      header = readHeader(reader.readUnsigned());
    }
    length = (int) (header >>> FLAG_BITS);
    acceptsReads = (header & ACCEPTS_READS) != 0;
    placement = PLACEMENTS[((int) header & ((1 << FLAG_BITS) - 1)) >>> PLACEMENT_SHIFT];
    lastWriter = reader.readSigned();
    detailsAddress = reader.readUnsigned();
    values = orderCodec.readValues(length);
  }

  /**
   * Returns an array that starts with the loaded list, and that the next call of a method reuses.
   */
  long[] getValues() {
    return values;
  }

  /** Returns whether the loaded list equals {@code pool[offset, offset + count)}. */
  boolean matchesList(long[] pool, int offset, int count) {
    return count == length && Arrays.equals(values, 0, length, pool, offset, offset + length);
  }

  /** Returns the address of the loaded summary, without its late readers. */
  long getAddress() {
    return address;
  }

  /** Returns the address after the loaded summary's last integer. */
  long getEndAddress() {
    return reader.getAddress();
  }

  private long readHeader(long recordAddress) {
    address = recordAddress;
    readAhead.recordAccess(address);
    reader.setAddress(address);
    return reader.readUnsigned();
  }
}
