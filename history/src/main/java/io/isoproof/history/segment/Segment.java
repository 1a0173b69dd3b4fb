package io.isoproof.history.segment;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * A segment whose summary has been read and verified. Sections are read and verified on each use.
 * Methods throw {@link HistoryFormatException} if the bytes are corrupt or cannot be read.
 * Immutable.
 */
public final class Segment {
  /** The limit on the length of a segment file. */
  public static final int MAX_FILE_BYTES = 512 << 20;

  /** The limit on payload bytes for each file byte, which keeps memory linear in input size. */
  private static final int MAX_EXPANSION_RATIO = 1024;

  private static final int MAGIC = 0x49534547; // "ISEG"
  private static final int VERSION = 1;
  private static final int HAS_BOUNDS = 1;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private final String name;
  private final SegmentBytes bytes;
  private final int length;
  private final SegmentSummary summary;
  private final LongList invocationEnds;

  /** The position of the bounds in the summary, or 0. Few readers need them. */
  private final int boundsOffset;

  private final Map<Section, Extent> extents = new EnumMap<>(Section.class);

  private record Extent(int offset, int length) {}

  /** Reads the summary of the segment that has {@code length} bytes. */
  public Segment(SegmentBytes bytes, long length) {
    this("a segment", bytes, length);
  }

  private Segment(String name, SegmentBytes bytes, long length) {
    this.name = name;
    this.bytes = bytes;
    this.length = (int) ByteReader.checkBound("segment length", length, MAX_FILE_BYTES);
    ByteBuffer prefix =
        ByteBuffer.wrap(readExtent(bytes, length, new Extent(0, PREFIX_BYTES), new byte[0]));
    if (prefix.getInt() != MAGIC) {
      throw new HistoryFormatException("the file does not begin with the segment magic number");
    }
    int summaryLength = prefix.getInt();
    Extent summaryExtent = new Extent(PREFIX_BYTES, summaryLength);
    ByteReader reader =
        ByteReader.ofChecksummed(
            readExtent(bytes, length, summaryExtent, new byte[0]), summaryLength);
    reader.readVersion("segment", VERSION);
    summary = SegmentSummary.readFrom(reader);
    ByteReader.checkBound(
        "payload byte count", summary.payloadBytes(), length * MAX_EXPANSION_RATIO);
    int offset = PREFIX_BYTES + summaryLength;
    for (Section section : Section.values()) {
      int sectionLength = reader.readBoundedInt("section length", this.length - offset);
      extents.put(section, new Extent(offset, sectionLength));
      offset += sectionLength;
    }
    invocationEnds = LongArrayList.wrap(new long[summary.ranges().size()]);
    for (int index = 0; index < invocationEnds.size() && reader.getRemaining() > 0; index++) {
      invocationEnds.set(index, reader.readBoundedLong("invocation end", 2 * Batch.MAX_SEQUENCE));
    }
    // An older summary ends here, or has padding.
    boundsOffset =
        reader.getRemaining() > 0 && reader.readByte() == HAS_BOUNDS ? reader.getPosition() : 0;
  }

  private Segment(Segment original, StreamTable table) {
    name = original.name;
    bytes = original.bytes;
    length = original.length;
    extents.putAll(original.extents);
    boundsOffset = original.boundsOffset;
    invocationEnds = table.getInvocationEnds();
    summary =
        new SegmentSummary(
            original.summary.rowCount(),
            original.summary.payloadBytes(),
            table.getRanges(),
            table.getPairingBalances(),
            original.summary.firstSample(),
            original.summary.lastSamples(),
            original.summary.handovers());
  }

  /**
   * Returns a copy whose values for each stream are not in the heap.
   *
   * @param allocator returns memory of a given byte count
   */
  public Segment offloadStreamTable(LongFunction<MemorySegment> allocator) {
    MemorySegment memory =
        allocator.apply((long) invocationEnds.size() * StreamTable.BYTES_PER_STREAM);
    return new Segment(this, new StreamTable(summary, invocationEnds, memory));
  }

  public static Segment ofArray(byte[] contents) {
    return new Segment(SegmentBytes.ofArray(contents), contents.length);
  }

  /** Opens a segment file. No file descriptor stays open between reads. */
  public static Segment ofFile(Path path) throws IOException {
    return new Segment(path.toString(), new SegmentFile(path), Files.size(path));
  }

  /** Keeps a segment file readable after its deletion, if possible, until {@code arena} closes. */
  public void retainFile(Arena arena) {
    if (bytes instanceof SegmentFile file) {
      file.retainContents(arena);
    }
  }

  /** Returns the contents of a segment file with the given checksummed sections. */
  static byte[] assembleFile(
      SegmentSummary summary,
      long[] invocationEnds,
      BlockBounds bounds,
      Map<Section, byte[]> sections) {
    ByteWriter header = new ByteWriter();
    header.writeByte(VERSION);
    summary.writeTo(header);
    int sectionBytes = 0;
    for (byte[] section : sections.values()) {
      header.writeUnsigned(section.length);
      sectionBytes += section.length;
    }
    Arrays.stream(invocationEnds).forEach(header::writeUnsigned);
    header.writeByte(HAS_BOUNDS);
    BlockBoundsCodec.writeBounds(bounds, header);
    int minLength = summary.payloadBytes() / MAX_EXPANSION_RATIO;
    header.writeBytes(new byte[Math.max(0, minLength - sectionBytes)]);
    byte[] headerBytes = header.toChecksummedArray();
    byte[] contents = new byte[PREFIX_BYTES + headerBytes.length + sectionBytes];
    ByteBuffer buffer = ByteBuffer.wrap(contents);
    buffer.putInt(MAGIC).putInt(headerBytes.length).put(headerBytes);
    sections.values().forEach(buffer::put);
    return contents;
  }

  public SegmentSummary getSummary() {
    return summary;
  }

  /** Returns empty for a segment of an earlier release. */
  public Optional<BlockBounds> readBounds() {
    if (boundsOffset == 0) {
      return Optional.empty();
    }
    int summaryLength = requireNonNull(extents.get(Section.ROWS)).offset() - PREFIX_BYTES;
    ByteReader reader =
        ByteReader.ofChecksummed(
            readExtent(bytes, length, new Extent(PREFIX_BYTES, summaryLength), new byte[0]),
            summaryLength);
    reader.skipBytes(boundsOffset);
    return Optional.of(BlockBoundsCodec.readBounds(reader));
  }

  /** Returns the highest {@link Batch#getInvocationEnd} among the batches of one stream. */
  public long getInvocationEnd(int streamIndex) {
    return invocationEnds.getLong(streamIndex);
  }

  /** Returns the length of each section by name, in file order. */
  public Map<String, Integer> getSectionLengths() {
    Map<String, Integer> lengths = new LinkedHashMap<>();
    extents.forEach((section, extent) -> lengths.put(section.name(), extent.length()));
    return lengths;
  }

  public ClockSamples readClockSamples() {
    return readClockSamples(_ -> true);
  }

  /** Returns the samples whose clock passes {@code clockFilter}. */
  public ClockSamples readClockSamples(Predicate<ClockId> clockFilter) {
    return new ClockSamples(summary, readSection(Section.CLOCKS), clockFilter);
  }

  public Pairing readPairing() {
    return new Pairing(summary.ranges().size(), readSection(Section.PAIRING));
  }

  /** Returns the control records, in batch order. */
  public List<ControlRecord> readControlRecords() {
    return requireNonNull(extents.get(Section.CONTROL)).length() == ControlSection.EMPTY_LENGTH
        ? List.of()
        : ControlSection.readRecords(readSection(Section.CONTROL));
  }

  /** Returns the file's path, if the segment has one. */
  @Override
  public String toString() {
    return name;
  }

  int getLength() {
    return length;
  }

  ColumnReader readSection(Section section) {
    return readSection(section, ByteArrays.EMPTY_ARRAY);
  }

  /** Reads and verifies a section, using {@code buffer} if it is long enough. */
  ColumnReader readSection(Section section, byte[] buffer) {
    Extent extent = requireNonNull(extents.get(section));
    byte[] contents = readExtent(bytes, length, extent, buffer);
    return new ColumnReader(
        ByteReader.ofChecksummed(contents, extent.length()), summary.payloadBytes());
  }

  private static byte[] readExtent(
      SegmentBytes bytes, long segmentLength, Extent extent, byte[] buffer) {
    ByteReader.checkBound("extent length", extent.length(), segmentLength - extent.offset());
    byte[] contents = ByteArrays.grow(buffer, extent.length(), 0);
    try {
      bytes.readBytes(extent.offset(), contents, extent.length());
    } catch (IOException exception) {
      throw new HistoryFormatException("cannot read the segment: " + exception, exception);
    }
    return contents;
  }
}
