package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores where the peers' replacements run, so that a restarted recorder can tell a coordinator
 * that has missed their moves. Owned by the replica's thread.
 */
public final class PlacementFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementFile.class);
  private static final String NAME = "placement";
  private static final int VERSION = 1;

  private final Disk disk;

  /** The stored locations. Those in placement epoch 0 have no meaning. */
  private RecorderPlacement placement;

  /** Loads the file. Without an intact one, no location is stored. */
  public PlacementFile(Disk disk, int recorderCount) {
    this.disk = disk;
    placement = RecorderPlacement.parseAddresses(Collections.nCopies(recorderCount, "-"));
    try {
      placement = disk.readFile(NAME).map(this::decodePlacement).orElse(placement);
    } catch (HistoryFormatException | IllegalArgumentException e) {
      LOGGER.warn("The placement file is ignored: {}", e.getMessage());
    }
  }

  /** Returns {@code configured} with the stored locations, except that of {@code ownIndex}. */
  public RecorderPlacement extendPlacement(RecorderPlacement configured, int ownIndex) {
    return mergeReplacements(configured, placement, index -> index != ownIndex);
  }

  /**
   * Stores the locations of {@code known} at which {@code vector} shows a start. Any other may be a
   * proposal that no coordinator has adopted, which must not take effect after a restart.
   */
  public void savePlacement(RecorderPlacement known, CrashVector vector) {
    RecorderPlacement merged =
        mergeReplacements(
            placement,
            known,
            index ->
                known.getLocation(index).epoch()
                    == CrashVector.getPlacementEpoch(vector.getIncarnation(index)));
    if (!merged.equals(placement)) {
      ByteWriter writer = new ByteWriter();
      writer.writeByte(VERSION);
      merged.formatAddresses().forEach(writer::writeString);
      disk.writeFile(NAME, writer.toChecksummedArray());
      placement = merged;
    }
  }

  private RecorderPlacement decodePlacement(byte[] bytes) {
    ByteReader reader = ByteReader.ofChecksummed(bytes);
    reader.readVersion(NAME, VERSION);
    List<String> addresses = new ArrayList<>(placement.formatAddresses());
    addresses.replaceAll(_ -> reader.readString());
    reader.requireEnd();
    return RecorderPlacement.parseAddresses(addresses);
  }

  private static RecorderPlacement mergeReplacements(
      RecorderPlacement target, RecorderPlacement source, IntPredicate includesIndex) {
    RecorderPlacement merged = target;
    for (int index = 0; index < target.locations().size(); index++) {
      if (source.getLocation(index).epoch() > 0 && includesIndex.test(index)) {
        merged = merged.mergeLocation(index, source.getLocation(index));
      }
    }
    return merged;
  }
}
