package io.isoproof.checker.inference.rules;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeBuffer;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.inference.grouping.KeyOrderedGroups;
import io.isoproof.checker.inference.grouping.OperationHeader;
import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.ElementTable;
import io.isoproof.checker.inference.key.KeyState;

/**
 * The fast path of {@link GroupAnalyzer}, with the same effect. It applies all of a batch's
 * operations on a key together, if they reveal no anomaly and every newly read element has an ok
 * writer. It verifies that before it changes anything. One thread owns an instance.
 */
public final class RegularKeyAnalyzer {
  /** The fast path copies all elements, which fewer operations than this share do not repay. */
  private static final int MAX_ELEMENTS_PER_OPERATION = 4;

  /** Bounds the heap of the buffers. */
  private static final int MAX_OPERATION_COUNT = 8192;

  private final DependencyGraph graph;
  private final EdgeBuffer edges;
  private final ElementRecorder recorder;
  private final RegularOperations operations = new RegularOperations();
  private final ValueIndex index = new ValueIndex();

  /** The {@link Append}s of the extended version order. */
  private final long[] order = new long[ValueIndex.MAX_COUNT];

  private boolean hasIntermediateAppend;

  public RegularKeyAnalyzer(DependencyGraph graph, EdgeBuffer edges, ElementRecorder recorder) {
    this.graph = graph;
    this.edges = edges;
    this.recorder = recorder;
  }

  /** As {@link GroupAnalyzer#analyzeGroups}, or changes nothing and returns false. */
  public boolean tryAnalyzeGroups(
      KeyState state, KeyOrderedGroups groups, int fromGroup, int toGroup) {
    int operationCount = 0;
    for (int group = fromGroup; group < toGroup; group++) {
      operationCount += groups.getEndOperation(group) - groups.getFirstOperation(group);
    }
    int size = state.elements.size();
    if (operationCount > MAX_OPERATION_COUNT
        || size > Math.min(ValueIndex.MAX_COUNT, operationCount * MAX_ELEMENTS_PER_OPERATION)
        || !state.isResolved()
        || state.interleaved
        || !state.waitingReads.isEmpty()) {
      return false;
    }
    operations.loadElements(state, operationCount);
    for (int group = fromGroup; group < toGroup; group++) {
      if (!operations.addGroup(
          groups.getBlock(group), groups.getFirstOperation(group), groups.getEndOperation(group))) {
        return false;
      }
    }
    int okAppendCount = countOkAppends(size);
    if (!computeOrder(state) || hasIntermediateRead() || hasLostUpdate(state)) {
      return false;
    }
    recorder.addCounts(operations.readCount, okAppendCount);
    int length = Math.max(state.length, operations.listLength);
    addWriterEdges(state, length);
    addReaderEdges(state, length);
    storeElements(state, length);
    state.endRank = groups.getBlock(toGroup - 1).endRank;
    state.operationCount += operationCount;
    return true;
  }

  /** Drops the reference to the last batch, whose blocks may then be collected. */
  public void releaseBlocks() {
    operations.releasePool();
  }

  private int countOkAppends(int firstElement) {
    int count = 0;
    for (int element = firstElement; element < operations.elementCount; element++) {
      count += Append.getOkBit(operations.appends[element]);
    }
    return count;
  }

  /** Fills {@link #order}, and replaces the appends that it moves there by {@code UNKNOWN}. */
  private boolean computeOrder(KeyState state) {
    long[] pool = operations.listPool;
    int offset = operations.listOffset;
    long[] appends = operations.appends;
    int oldLength = state.length;
    if (operations.elementCount > ValueIndex.MAX_COUNT
        || !index.indexValues(operations.values, operations.elementCount)
        || !state.elements.matchesValues(
            0, Math.min(oldLength, operations.listLength), pool, offset)) {
      return false;
    }
    long previous = Append.OK;
    long usedBits = 0;
    for (int position = 0; position < oldLength; position++) {
      previous = appends[position];
      if (!Append.mayCommit(previous)) {
        return false;
      }
      order[position] = previous;
      usedBits |= previous;
    }
    for (int position = oldLength; position < operations.listLength; position++) {
      int element = index.findIndex(pool[offset + position]);
      if (element < oldLength) {
        return false;
      }
      long append = appends[element];
      if ((Append.getAttributes(append) != Append.OK || Append.isIntermediate(previous))
          && !(Append.isOk(append) && AppendOrderRules.isRegularSuccessor(previous, append))) {
        return false;
      }
      appends[element] = Append.UNKNOWN;
      order[position] = append;
      usedBits |= append;
      previous = append;
    }
    hasIntermediateAppend = Append.isIntermediate(usedBits);
    return true;
  }

  private boolean hasIntermediateRead() {
    for (int read = 0; hasIntermediateAppend && read < operations.readCount; read++) {
      int length = KeyState.getReadLength(operations.reads[read]);
      if (length > 0
          && Append.isIntermediate(order[length - 1])
          && Append.getRank(order[length - 1]) != KeyState.getReadRank(operations.reads[read])) {
        return true;
      }
    }
    return false;
  }

  /** Rejects versions out of order too, which are rare, so that one pass finds a repeated one. */
  private boolean hasLostUpdate(KeyState state) {
    int previousLength = -1;
    for (int update = 0; update < operations.updateReads.size(); update++) {
      int length = KeyState.getReadLength(operations.updateReads.getLong(update));
      if (length <= previousLength || state.updaters.containsKey(length)) {
        return true;
      }
      previousLength = length;
    }
    return false;
  }

  private void addWriterEdges(KeyState state, int length) {
    if (length == state.length) {
      return;
    }
    long writer = Append.getRank(order[state.length]);
    DependencyResolver.linkTailReaders(state, writer, edges);
    for (int position = Math.max(1, state.length); position < length; position++) {
      edges.addEdge(
          Append.getRank(order[position - 1]),
          Append.getRank(order[position]),
          EdgeKind.WRITE_WRITE);
    }
    state.lastWriter = Append.getRank(order[length - 1]);
  }

  private void addReaderEdges(KeyState state, int length) {
    for (int read = 0; read < operations.readCount; read++) {
      long reader = KeyState.getReadRank(operations.reads[read]);
      int readLength = KeyState.getReadLength(operations.reads[read]);
      boolean hasMissingRow = false;
      if (readLength > 0) {
        edges.addEdge(Append.getRank(order[readLength - 1]), reader, EdgeKind.WRITE_READ);
      } else if (OperationHeader.hasMissingRow(operations.readHeaders[read], readLength)) {
        hasMissingRow = true;
        graph.noteMissingRow();
      }
      if (readLength < length) {
        edges.addEdge(
            reader,
            Append.getRank(order[readLength]),
            EdgeKind.selectAntiDependency(hasMissingRow));
      } else {
        state.tailReaders.add(KeyState.packTailReader(reader, hasMissingRow));
      }
    }
    for (int update = 0; update < operations.updateReads.size(); update++) {
      long read = operations.updateReads.getLong(update);
      state.addUpdater(KeyState.getReadLength(read), KeyState.getReadRank(read));
    }
  }

  private void storeElements(KeyState state, int length) {
    long[] values = operations.values;
    long[] appends = operations.appends;
    int unreadCount = 0;
    for (int element = state.length; element < operations.elementCount; element++) {
      long append = appends[element];
      values[unreadCount] = values[element];
      appends[unreadCount] = append;
      unreadCount += Math.min(Append.getStatus(append), 1);
    }
    ElementTable elements = state.elements;
    elements.truncateTo(state.length);
    elements.ensureCapacity(operations.elementCount);
    for (int position = state.length; position < length; position++) {
      elements.addElement(operations.listPool[operations.listOffset + position], order[position]);
    }
    for (int unread = 0; unread < unreadCount; unread++) {
      elements.addElement(values[unread], appends[unread]);
    }
    if (length > state.length) {
      state.length = length;
      state.resolvedLength = length;
      state.witness = state.tailReaders.getLong(0);
      state.workloadRead = KeyState.packRead(state.witness, length);
    }
  }
}
