package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.ElementTable;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.storage.VarintReader;
import io.isoproof.checker.storage.VarintWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;

/** Encodes the fields of a {@link KeyState} that its summary lacks. One thread owns an instance. */
final class KeyDetailsCodec {
  private static final int FIXED_FIELD_COUNT = 18;
  private static final int MAX_FIELDS_PER_ENTRY = 4;

  private static final int ORDERED = 1;
  private static final int INTERLEAVED = 2;
  private static final int LISTED = 4;
  private static final int SWEPT = 8;
  private static final int HAS_NOTES = 16;
  private static final int LINKS_INDETERMINATE_APPENDS = 32;
  private static final int COUNTED_AS_INCOMPATIBLE = 64;

  /** These low bits of an append's first integer are its attributes, or 0 if those follow. */
  private static final int SHORT_ATTRIBUTE_BITS = 2;

  private static final int SHORT_ATTRIBUTE_MASK = (1 << SHORT_ATTRIBUTE_BITS) - 1;

  private final VarintWriter writer;
  private final VarintReader reader;

  /** Each rank is stored as its difference from the rank before it. */
  private long previousRank;

  KeyDetailsCodec(VarintWriter writer, VarintReader reader) {
    this.writer = writer;
    this.reader = reader;
  }

  /** Writes {@code state}, without its key and its first {@code omittedCount} values. */
  void writeDetails(KeyState state, int omittedCount) {
    int entryCount =
        state.elements.size()
            + state.tailReaders.size()
            + state.waitingReads.size()
            + state.updaters.size();
    writer.beginRecord(FIXED_FIELD_COUNT + entryCount * MAX_FIELDS_PER_ENTRY);
    writer.writeUnsigned(
        (state.ordered ? ORDERED : 0)
            | (state.interleaved ? INTERLEAVED : 0)
            | (state.isCountedAsIncompatible ? COUNTED_AS_INCOMPATIBLE : 0)
            | (state.isListed ? LISTED : 0)
            | (state.linksIndeterminateAppends ? LINKS_INDETERMINATE_APPENDS : 0)
            | (state.sweepReader != KeyState.NONE ? SWEPT : 0)
            | (state.elements.hasNotes() ? HAS_NOTES : 0));
    writeFields(state);
    writeReaders(state);
    writeRank(state.firstRank);
    writeElements(state.elements, omittedCount);
  }

  /**
   * Fills an empty {@code state}. {@code omittedValues} starts with the values that were omitted.
   */
  void readDetails(KeyState state, long[] omittedValues, int omittedCount) {
    int flags = reader.readCount();
    state.ordered = (flags & ORDERED) != 0;
    state.interleaved = (flags & INTERLEAVED) != 0;
    state.isCountedAsIncompatible = (flags & COUNTED_AS_INCOMPATIBLE) != 0;
    state.isListed = (flags & LISTED) != 0;
    state.linksIndeterminateAppends = (flags & LINKS_INDETERMINATE_APPENDS) != 0;
    readFields(state, (flags & SWEPT) != 0);
    readReaders(state);
    state.firstRank = readRank();
    int size = reader.readCount();
    state.elements.ensureCapacity(size);
    for (int element = 0; element < size; element++) {
      long value = element < omittedCount ? omittedValues[element] : reader.readSigned();
      state.elements.addElement(value, readAppend());
    }
    for (int element = 0; (flags & HAS_NOTES) != 0 && element < size; element++) {
      state.elements.setNote(element, reader.readUnsigned());
    }
  }

  private void writeFields(KeyState state) {
    writer.writeUnsigned(state.length);
    writer.writeUnsigned(state.resolvedLength);
    writer.writeUnsigned(state.operationCount);
    previousRank = 0;
    writeRank(state.endRank);
    writeRank(state.witness);
    writeRank(state.lastWriter);
    writer.writeSigned(state.workloadRead - KeyState.packRead(state.witness, state.length));
    if (!state.ordered) {
      writer.writeUnsigned(state.conflictingReader);
      writer.writeUnsigned(state.lastDivergentRead);
    }
    if (state.sweepReader != KeyState.NONE) {
      writer.writeUnsigned(state.sweepReader);
      writer.writeUnsigned(state.sweptLength);
      writer.writeUnsigned(state.shortestSweptLength);
    }
  }

  private void readFields(KeyState state, boolean isSwept) {
    state.length = reader.readCount();
    state.resolvedLength = reader.readCount();
    state.operationCount = reader.readUnsigned();
    previousRank = 0;
    state.endRank = readRank();
    state.witness = readRank();
    state.lastWriter = readRank();
    state.workloadRead = reader.readSigned() + KeyState.packRead(state.witness, state.length);
    if (!state.ordered) {
      state.conflictingReader = reader.readUnsigned();
      state.lastDivergentRead = reader.readUnsigned();
    }
    if (isSwept) {
      state.sweepReader = reader.readUnsigned();
      state.sweptLength = reader.readCount();
      state.shortestSweptLength = reader.readCount();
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
      state.addWaitingRead(reader.readUnsigned());
    }
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      state.addUpdater(reader.readCount(), readRank());
    }
  }

  private void writeElements(ElementTable elements, int omittedCount) {
    writer.writeUnsigned(elements.size());
    for (int element = 0; element < omittedCount; element++) {
      writeAppend(elements.getAppend(element));
    }
    for (int element = omittedCount; element < elements.size(); element++) {
      writer.writeSigned(elements.getValue(element));
      writeAppend(elements.getAppend(element));
    }
    for (int element = 0; elements.hasNotes() && element < elements.size(); element++) {
      writer.writeUnsigned(elements.getNote(element));
    }
  }

  private void writeAppend(long append) {
    int attributes = Append.getAttributes(append);
    int shortAttributes = attributes <= SHORT_ATTRIBUTE_MASK ? attributes : 0;
    writer.writeSigned(
        (Append.getRank(append) - previousRank) << SHORT_ATTRIBUTE_BITS | shortAttributes);
    previousRank = Append.getRank(append);
    if (shortAttributes == 0) {
      writer.writeUnsigned(attributes);
    }
  }

  private long readAppend() {
    long word = reader.readSigned();
    previousRank += word >> SHORT_ATTRIBUTE_BITS;
    long attributes = word & SHORT_ATTRIBUTE_MASK;
    return previousRank << Append.RANK_SHIFT
        | (attributes == 0 ? reader.readUnsigned() : attributes);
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
