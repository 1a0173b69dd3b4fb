package io.isoproof.recorder.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.batch.InvocationCounts;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** Writes the protocol's values in big-endian, fixed-width form. Confined to one thread. */
public final class WireWriter {
  private final ByteBuf output;

  public WireWriter(ByteBuf output) {
    this.output = output;
  }

  public WireWriter writeBoolean(boolean value) {
    output.writeBoolean(value);
    return this;
  }

  public WireWriter writeInt(int value) {
    output.writeInt(value);
    return this;
  }

  WireWriter writeLong(long value) {
    output.writeLong(value);
    return this;
  }

  public WireWriter writeBytes(byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
    return this;
  }

  <T> WireWriter writeList(List<T> elements, Consumer<T> writeElement) {
    writeInt(elements.size());
    elements.forEach(writeElement);
    return this;
  }

  WireWriter writeVector(CrashVector vector) {
    for (int recorder = 0; recorder < vector.size(); recorder++) {
      writeLong(vector.getIncarnation(recorder));
    }
    return this;
  }

  void writePlacement(RecorderPlacement placement) {
    placement.formatAddresses().forEach(address -> writeBytes(address.getBytes(UTF_8)));
  }

  WireWriter writeInvocationCounts(InvocationCounts counts) {
    return writeLong(counts.otherCount()).writeList(counts.countByKeySpace(), this::writeLong);
  }

  public WireWriter writeCountsList(List<StreamCounts> list) {
    return writeList(list, this::writeCounts);
  }

  public WireWriter writeCounts(StreamCounts counts) {
    writeInt(counts.size());
    for (int i = 0; i < counts.size(); i++) {
      writeInt(counts.getStreamAt(i)).writeLong(counts.getCountAt(i));
    }
    return this;
  }

  WireWriter writeGroup(GroupState group) {
    return writeGroupWithoutClosures(group).writeCounts(group.closedStreams().codes());
  }

  public WireWriter writeGroupWithoutClosures(GroupState group) {
    return writeVector(group.vector())
        .writeInt(group.fence().epoch())
        .writeLong(group.fence().owner())
        .writeInt(group.fence().sealEpoch())
        .writeInt(group.seal().epoch())
        .writeCounts(group.seal().lengths())
        .writeBoolean(group.established());
  }
}
