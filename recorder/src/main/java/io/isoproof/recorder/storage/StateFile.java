package io.isoproof.recorder.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.Checksums;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamInvocations;
import io.isoproof.recorder.protocol.WireReader;
import io.isoproof.recorder.protocol.WireWriter;
import io.isoproof.recorder.replica.DurableState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link DurableState} with the directory's identity. Owned by the replica's thread. */
final class StateFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
  private static final String NAME = RunLayout.STATE_FILE;
  private static final int VERSION = 1;

  private final Disk disk;
  private final Membership membership;
  private final String identity;
  private DurableState state;

  /**
   * Loads the state. A missing or damaged file gives the state of an empty disk.
   *
   * @throws IllegalArgumentException if the directory belongs to another recorder or run
   */
  StateFile(Disk disk, String runId, Membership membership) {
    this.disk = disk;
    this.membership = membership;
    identity = RunLayout.formatIdentity(membership, runId, VERSION);
    state =
        readIntactFile()
            .map(this::decodeState)
            .orElseGet(() -> DurableState.createInitial(membership.recorderCount()));
  }

  DurableState getState() {
    return state;
  }

  void saveState(DurableState newState) {
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer)
        .writeBytes(identity.getBytes(UTF_8))
        .writeGroupWithoutClosures(newState.group())
        .writeBoolean(newState.complete())
        .writeCounts(newState.invocations().sums())
        .writeCounts(newState.group().closedStreams().codes())
        .writeCountsList(newState.invocations().byKeySpace());
    buffer.writeInt(Checksums.computeChecksum(buffer.array(), 0, buffer.writerIndex()));
    disk.writeFile(NAME, ByteBufUtil.getBytes(buffer));
    state = newState;
  }

  /** Rewrites the file from memory if it is missing or corrupt. */
  void repairIfDamaged() {
    if (readIntactFile().isEmpty()) {
      saveState(state);
    }
  }

  /** Records that the disk has lost batches, until the recorder has caught up again. */
  void markDamaged() {
    disk.deleteFile(RunLayout.MEMBERSHIP_FILE);
    if (state.complete()) {
      saveState(state.withDamage());
    }
  }

  private Optional<byte[]> readIntactFile() {
    try {
      return disk.readFile(NAME).filter(StateFile::hasValidChecksum);
    } catch (HistoryFormatException e) {
      LOGGER.warn("The state file is unreadable and will be rebuilt: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static boolean hasValidChecksum(byte[] bytes) {
    int length = bytes.length - Checksums.BYTES;
    if (length > 0
        && ByteBuffer.wrap(bytes).getInt(length) == Checksums.computeChecksum(bytes, 0, length)) {
      return true;
    }
    LOGGER.warn("The state file is damaged and will be rebuilt");
    return false;
  }

  private DurableState decodeState(byte[] bytes) {
    ByteBuf content = Unpooled.wrappedBuffer(bytes, 0, bytes.length - Checksums.BYTES);
    WireReader reader = new WireReader(content, membership.recorderCount());
    String storedIdentity = new String(reader.readBytes(), UTF_8);
    if (!storedIdentity.equals(identity)) {
      throw new IllegalArgumentException(
          "the directory belongs to " + storedIdentity + ", not to " + identity);
    }
    GroupState group = reader.readGroupWithoutClosures();
    boolean complete = reader.readBoolean();
    StreamCounts invocationCounts = reader.readCounts();
    // The files of earlier releases end here.
    if (content.isReadable()) {
      group = group.withClosedStreams(new ClosedStreams(reader.readCounts()));
    }
    List<StreamCounts> countsByKeySpace =
        content.isReadable() ? reader.readCountsList() : List.of();
    return new DurableState(
        group, complete, new StreamInvocations(invocationCounts, countsByKeySpace));
  }
}
