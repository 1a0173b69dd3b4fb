package io.isoproof.checker.inference.key;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * An off-heap log of the reads that are no prefix of their key's version order. The records of one
 * key are linked from {@link KeyState#lastDivergentRead}. One thread owns an instance, and any
 * thread may read the log while none writes.
 */
public final class DivergentReads {
  /** The address that ends a key's records. */
  public static final long NONE = 0;

  private static final int FIXED_FIELD_COUNT = 4;

  private final VarintWriter writer = new VarintWriter();
  private final BumpAllocator allocator;
  private final DependencyGraph graph;

  /**
   * The first {@code prefixLength} elements of the version order, followed by the values of {@code
   * suffix}. No element is repeated.
   *
   * @param reader the rank of a transaction with a read that starts with this list
   */
  public record Read(long reader, int prefixLength, LongList suffix) {}

  public DivergentReads(MemoryPool pool, DependencyGraph graph) {
    this.graph = graph;
    allocator = new BumpAllocator(pool);
  }

  /** Logs the {@code length} distinct values from {@code offset} of {@code pool} as a read. */
  public void addRead(KeyState state, long reader, long[] pool, int offset, int length) {
    int prefixLength = 0;
    while (prefixLength < Math.min(length, state.length)
        && state.elements.getValue(prefixLength) == pool[offset + prefixLength]) {
      prefixLength++;
    }
    writer.beginRecord(FIXED_FIELD_COUNT + length - prefixLength);
    writer.writeUnsigned(state.lastDivergentRead);
    writer.writeUnsigned(reader);
    writer.writeUnsigned(prefixLength);
    writer.writeUnsigned(length - prefixLength);
    for (int index = prefixLength; index < length; index++) {
      writer.writeSigned(pool[offset + index]);
    }
    state.lastDivergentRead = writer.storeRecord(allocator, 1);
    graph.limitMappedPages();
  }

  /** Passes the reads of a key to {@code visitor}, latest first, while it returns true. */
  public static void visitReads(KeyState state, DependencyGraph graph, Predicate<Read> visitor) {
    VarintReader input = new VarintReader();
    boolean proceed = true;
    for (long address = state.lastDivergentRead; proceed && address != NONE; ) {
      graph.limitMappedPages();
      graph.getReadAhead().recordAccess(address);
      input.setAddress(address);
      address = input.readUnsigned();
      long reader = input.readUnsigned();
      int prefixLength = input.readCount();
      long[] suffix = new long[input.readCount()];
      Arrays.setAll(suffix, _ -> input.readSigned());
      proceed = visitor.test(new Read(reader, prefixLength, LongArrayList.wrap(suffix)));
    }
  }
}
