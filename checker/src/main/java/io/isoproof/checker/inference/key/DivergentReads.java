package io.isoproof.checker.inference.key;

import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads of a key that are no prefix of its version order, as a trie that branches off that
 * order. A node is a list: {@code ~length} is a prefix of the order, and other nodes are numbered
 * from 0. The owner of the key's state owns an instance.
 */
public final class DivergentReads {
  /** The node of the empty list. */
  public static final int ROOT = ~0;

  private static final int BYTES_PER_NODE = 72;
  private static final int FIELDS_PER_NODE = 3;

  private final Object2IntMap<Node> numbers = new Object2IntOpenHashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private final LongList readers = new LongArrayList();

  /** The list of {@code parent}, followed by {@code value}. */
  public record Node(int parent, long value) {}

  /** Notes that {@code reader} read {@code value} after {@code parent}, and returns that node. */
  public static int extendRead(KeyState state, int parent, long value, long reader) {
    if (parent < 0 && ~parent < state.length && state.elements.getValue(~parent) == value) {
      return parent - 1;
    }
    if (state.divergentReads == null) {
      state.divergentReads = new DivergentReads();
    }
    return state.divergentReads.internNode(new Node(parent, value), reader);
  }

  public static DivergentReads readFrom(VarintReader input) {
    DivergentReads reads = new DivergentReads();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      reads.internNode(
          new Node((int) input.readSigned(), input.readSigned()), input.readUnsigned());
    }
    return reads;
  }

  public void writeTo(VarintWriter output) {
    output.writeUnsigned(nodes.size());
    for (int number = 0; number < nodes.size(); number++) {
      output.writeSigned(nodes.get(number).parent());
      output.writeSigned(nodes.get(number).value());
      output.writeUnsigned(readers.getLong(number));
    }
  }

  /** Returns the number of integers that {@link #writeTo} writes. */
  public int countFields() {
    return 1 + nodes.size() * FIELDS_PER_NODE;
  }

  /** Returns the nodes by number. A parent precedes its children. */
  public List<Node> getNodes() {
    return nodes;
  }

  /** Returns the rank of a transaction with a read that starts with the list of a node. */
  public long getReader(int number) {
    return readers.getLong(number);
  }

  long estimateBytes() {
    return (long) nodes.size() * BYTES_PER_NODE;
  }

  private int internNode(Node node, long reader) {
    int number = numbers.computeIfAbsent(node, (Node _) -> nodes.size());
    if (number == nodes.size()) {
      nodes.add(node);
      readers.add(reader);
    }
    return number;
  }
}
