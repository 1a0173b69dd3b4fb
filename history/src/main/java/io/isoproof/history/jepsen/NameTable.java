package io.isoproof.history.jepsen;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.storage.MappedPageLimiter;
import io.isoproof.history.storage.ScratchSpace;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns 64-bit codes to keys, elements and processes that are not integers. The codes are the
 * lowest 2^31 longs, so an integer in that range is interned as a name too. A large table lives in
 * mapped files. One thread at a time adds names; afterwards any thread may read them.
 */
final class NameTable {
  static final long FIRST_CODE = Long.MIN_VALUE;

  private static final int INITIAL_BYTES = 64;

  private static final int COPIED_BYTES_PER_MEASUREMENT = 1 << 20;

  private final ScratchSpace scratch;
  private final MappedPageLimiter pageLimiter;

  /** The names in UTF-8. Name i is the range from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private MemorySegment text;

  private MemorySegment offsets;

  /** An open-addressing table. A slot is 0, or a 32-bit hash followed by the name's index + 1. */
  private MemorySegment slots;

  private int nameCount;

  NameTable(ScratchSpace scratch) {
    this(scratch, Long.MAX_VALUE);
  }

  NameTable(ScratchSpace scratch, long maxMappedBytes) {
    this.scratch = scratch;
    pageLimiter = new MappedPageLimiter(maxMappedBytes);
    text = scratch.allocateMemory(INITIAL_BYTES);
    offsets = scratch.allocateMemory(INITIAL_BYTES);
    slots = scratch.allocateMemory(INITIAL_BYTES);
  }

  static boolean isNameCode(long value) {
    return value <= FIRST_CODE + Integer.MAX_VALUE;
  }

  static int getIndex(long code) {
    return (int) (code - FIRST_CODE);
  }

  long internName(String name) {
    return internBytes(name.getBytes(UTF_8));
  }

  /** Interns the names of {@code other}, and returns their codes in this table by index. */
  long[] internAll(NameTable other) {
    long[] codes = new long[other.nameCount];
    Arrays.setAll(codes, index -> internBytes(other.getBytes(index)));
    return codes;
  }

  String formatValue(long value) {
    return isNameCode(value) && getIndex(value) < nameCount
        ? new String(getBytes(getIndex(value)), UTF_8)
        : Long.toString(value);
  }

  /** Returns the names in the order of their codes. */
  List<String> listNames() {
    return IntStream.range(0, nameCount)
        .mapToObj(index -> formatValue(FIRST_CODE + index))
        .toList();
  }

  /** Removes the mapped files from the resident set, until names are accessed again. */
  void unloadPages() {
    Stream.of(text, offsets, slots).filter(MemorySegment::isMapped).forEach(MemorySegment::unload);
  }

  void clear() {
    slots.fill((byte) 0);
    nameCount = 0;
  }

  private long internBytes(byte[] name) {
    pageLimiter.limitMappedPages();
    long hash = computeHash(name);
    for (long slot = hash; getSlot(slot) != 0; slot++) {
      int index = (int) getSlot(slot) - 1;
      if (getSlot(slot) >>> Integer.SIZE == hash && Arrays.equals(getBytes(index), name)) {
        return FIRST_CODE + index;
      }
    }
    appendName(name);
    insertEntry(hash << Integer.SIZE | nameCount);
    if (2L * nameCount * Long.BYTES > slots.byteSize()) {
      growSlots();
    }
    return FIRST_CODE + (nameCount - 1);
  }

  private void appendName(byte[] name) {
    if (nameCount == Integer.MAX_VALUE) {
      throw new HistoryFormatException(
          "the history exceeds the limit of "
              + nameCount
              + " distinct values that are not integers");
    }
    long start = offsets.getAtIndex(JAVA_LONG_UNALIGNED, nameCount++);
    text = ensureCapacity(text, start + name.length);
    offsets = ensureCapacity(offsets, (nameCount + 1L) * Long.BYTES);
    MemorySegment.copy(name, 0, text, JAVA_BYTE, start, name.length);
    offsets.setAtIndex(JAVA_LONG_UNALIGNED, nameCount, start + name.length);
  }

  private byte[] getBytes(int index) {
    pageLimiter.limitMappedPages();
    long start = offsets.getAtIndex(JAVA_LONG_UNALIGNED, index);
    long end = offsets.getAtIndex(JAVA_LONG_UNALIGNED, index + 1L);
    return text.asSlice(start, end - start).toArray(JAVA_BYTE);
  }

  private long getSlot(long slot) {
    return slots.get(JAVA_LONG_UNALIGNED, getSlotOffset(slot));
  }

  private long getSlotOffset(long slot) {
    return (slot * Long.BYTES) & (slots.byteSize() - 1);
  }

  private void insertEntry(long entry) {
    long slot = entry >>> Integer.SIZE;
    while (getSlot(slot) != 0) {
      slot++;
    }
    slots.set(JAVA_LONG_UNALIGNED, getSlotOffset(slot), entry);
  }

  private void growSlots() {
    MemorySegment oldSlots = slots;
    slots = allocateMemory(2 * oldSlots.byteSize());
    for (long offset = 0; offset < oldSlots.byteSize(); offset += Long.BYTES) {
      long entry = oldSlots.get(JAVA_LONG_UNALIGNED, offset);
      if (entry != 0) {
        insertEntry(entry);
      }
      if (offset % COPIED_BYTES_PER_MEASUREMENT == 0) {
        pageLimiter.limitMappedPages();
      }
    }
    pageLimiter.removeMapping(oldSlots);
  }

  private MemorySegment ensureCapacity(MemorySegment segment, long byteCount) {
    if (byteCount <= segment.byteSize()) {
      return segment;
    }
    MemorySegment larger = allocateMemory(2 * byteCount);
    for (long offset = 0; offset < segment.byteSize(); offset += COPIED_BYTES_PER_MEASUREMENT) {
      MemorySegment.copy(
          segment,
          offset,
          larger,
          offset,
          Math.min(COPIED_BYTES_PER_MEASUREMENT, segment.byteSize() - offset));
      pageLimiter.limitMappedPages();
    }
    pageLimiter.removeMapping(segment);
    return larger;
  }

  private MemorySegment allocateMemory(long byteCount) {
    MemorySegment segment = scratch.allocateMemory(byteCount);
    if (segment.isMapped()) {
      pageLimiter.addMapping(segment, MappedPageLimiter.Retention.UNLOAD_FIRST);
    }
    return segment;
  }

  /** Returns an unsigned 32-bit hash. */
  private static long computeHash(byte[] name) {
    long hash = 0;
    for (byte character : name) {
      hash = HashCommon.mix(hash + character);
    }
    return hash >>> Integer.SIZE;
  }
}
