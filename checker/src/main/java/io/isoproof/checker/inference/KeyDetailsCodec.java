package io.isoproof.checker.inference;

import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.BitSet;

/**
 * Encodes the fields of a {@link KeyState} that its summary lacks. Elements in the version order
 * come first, without their values. One thread owns an instance.
 */
final class KeyDetailsCodec {
  private static final int FIXED_FIELD_COUNT = 13;
  private static final int MAX_FIELDS_PER_ENTRY = 4;

  private final VarintWriter writer;
  private final VarintReader reader;
  private final BitSet orderedElements = new BitSet();

  /** Each rank is stored as its difference from the rank before it. */
  private long previousRank;

  KeyDetailsCodec(VarintWriter writer, VarintReader reader) {
    this.writer = writer;
    this.reader = reader;
  }

  void writeDetails(KeyState state) {
    int entryCount =
        state.elements.size()
            + state.tailReaders.size()
            + state.waitingReads.size()
            + state.updaters.size();
    DivergentReads divergentReads = state.divergentReads;
    writer.beginRecord(
        FIXED_FIELD_COUNT
            + (divergentReads == null ? 0 : divergentReads.countFields())
            + entryCount * MAX_FIELDS_PER_ENTRY);
    writer.writeUnsigned(
        (long) state.resolvedLength << 2 | (state.interleaved ? 2 : 0) | (state.ordered ? 1 : 0));
    if (!state.ordered) {
      writer.writeUnsigned(state.conflictingReader << 1 | (divergentReads == null ? 0 : 1));
      if (divergentReads != null) {
        divergentReads.writeTo(writer);
      }
    }
    writer.writeSigned(state.sweepReader);
    writer.writeUnsigned(state.sweptLength);
    writer.writeUnsigned(state.shortestSweptLength);
    previousRank = 0;
    writeRank(state.endRank);
    writeRank(state.witness);
    writer.writeSigned(state.workloadRead - KeyState.packRead(state.witness, state.length));
    writeReaders(state);
    writeRank(state.firstRank);
    writeElements(state);
  }

  /** Completes a state that holds only the values of its version order. */
  void readDetails(KeyState state) {
    int flags = reader.readCount();
    state.resolvedLength = flags >>> 2;
    state.interleaved = (flags & 2) != 0;
    state.ordered = (flags & 1) != 0;
    if (!state.ordered) {
      long readerAndFlag = reader.readUnsigned();
      state.conflictingReader = readerAndFlag >>> 1;
      state.divergentReads = (readerAndFlag & 1) == 0 ? null : DivergentReads.readFrom(reader);
    }
    state.sweepReader = reader.readSigned();
    state.sweptLength = reader.readCount();
    state.shortestSweptLength = reader.readCount();
    previousRank = 0;
    state.endRank = readRank();
    state.witness = readRank();
    state.workloadRead = reader.readSigned() + KeyState.packRead(state.witness, state.length);
    readReaders(state);
    state.firstRank = readRank();
    for (int element = 0; element < state.length; element++) {
      readElement(state, element, Append.OK, state.witness);
    }
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      readElement(
          state,
          state.elements.internElement(reader.readSigned()),
          Append.FAILED,
          ElementTable.UNREAD);
    }
  }

  private void writeReaders(KeyState state) {
    writer.writeUnsigned(state.tailReaders.size());
    for (int index = 0; index < state.tailReaders.size(); index++) {
      writeRank(state.tailReaders.getLong(index));
    }
    writer.writeUnsigned(state.waitingReads.size());
    for (int index = 0; index < state.waitingReads.size(); index++) {
      writer.writeUnsigned(state.waitingReads.getLong(index));
    }
    writer.writeUnsigned(state.updaters.size());
    if (!state.updaters.isEmpty()) {
      for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(state.updaters)) {
        writer.writeUnsigned(entry.getIntKey());
        writeRank(entry.getLongValue());
      }
    }
  }

  private void readReaders(KeyState state) {
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      state.tailReaders.add(readRank());
    }
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      state.waitingReads.add(reader.readUnsigned());
    }
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      state.updaters.put(reader.readCount(), readRank());
    }
  }

  private void writeElements(KeyState state) {
    ElementTable elements = state.elements;
    orderedElements.clear();
    for (int index = 0; index < state.length; index++) {
      int element = state.orderElements[index];
      orderedElements.set(element);
      writeElement(
          state,
          element,
          Append.getAttributes(elements.getAppend(element)) == Append.OK
              && !state.sweptElements.get(element));
    }
    writer.writeUnsigned(elements.size() - state.length);
    for (int element = orderedElements.nextClearBit(0);
        element < elements.size();
        element = orderedElements.nextClearBit(element + 1)) {
      writer.writeSigned(elements.getValue(element));
      writeElement(
          state,
          element,
          Append.getAttributes(elements.getAppend(element)) == Append.FAILED
              && elements.getReader(element) == ElementTable.UNREAD);
    }
  }

  /** A typical element is an ok append in the version order, or an unread failed one. */
  private void writeElement(KeyState state, int element, boolean typical) {
    long append = state.elements.getAppend(element);
    long rank = Append.getRank(append);
    writer.writeSigned((rank - previousRank) << 1 | (typical ? 0 : 1));
    previousRank = rank;
    if (!typical) {
      writer.writeUnsigned(
          (long) Append.getAttributes(append) << 1 | (state.sweptElements.get(element) ? 1 : 0));
      writer.writeSigned(state.elements.getReader(element));
    }
  }

  private void readElement(KeyState state, int element, int typicalAttributes, long typicalReader) {
    long word = reader.readSigned();
    previousRank += word >> 1;
    long attributes = typicalAttributes;
    long elementReader = typicalReader;
    if ((word & 1) != 0) {
      long flags = reader.readUnsigned();
      attributes = flags >>> 1;
      state.sweptElements.set(element, (flags & 1) != 0);
      elementReader = reader.readSigned();
    }
    state.elements.setAppend(element, previousRank << Append.RANK_SHIFT | attributes);
    state.elements.setReader(element, elementReader);
  }

  private void writeRank(long rank) {
    writer.writeSigned(rank - previousRank);
    previousRank = rank;
  }

  private long readRank() {
    previousRank += reader.readSigned();
    return previousRank;
  }
}
