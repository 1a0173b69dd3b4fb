package io.isoproof.databases.reference.storage;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.nio.ByteBuffer;

/**
 * Documents that were read from disk ahead of their transaction.
 *
 * @param position the position of the last checkpoint before the read
 */
public record PrefetchedDocuments(LogPosition position, Long2ObjectMap<ByteBuffer> elements) {
  public static final PrefetchedDocuments NONE =
      new PrefetchedDocuments(LogPosition.INITIAL, Long2ObjectMaps.emptyMap());
}
