package io.isoproof.history.segment;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The encoding of {@link BlockBounds} in a segment's header. */
final class BlockBoundsCodec {
  private BlockBoundsCodec() {}

  static void writeBounds(BlockBounds bounds, ByteWriter writer) {
    LongList keyPrefixes = bounds.keyPrefixes();
    writer.writeSigned(bounds.minWallMicros());
    writer.writeSigned(bounds.maxWallMicros());
    writer.writeSigned(bounds.maxProcess());
    writer.writeUnsigned(bounds.keyShift());
    writer.writeUnsigned(keyPrefixes.size());
    for (int index = 0; index < keyPrefixes.size(); index++) {
      writer.writeSigned(
          keyPrefixes.getLong(index) - (index == 0 ? 0 : keyPrefixes.getLong(index - 1)));
    }
  }

  static BlockBounds readBounds(ByteReader reader) {
    long minWallMicros = reader.readSigned();
    long maxWallMicros = reader.readSigned();
    long maxProcess = reader.readSigned();
    int keyShift = reader.readBoundedInt("key shift", Long.SIZE - 1);
    long[] prefixes = new long[reader.readCount("key prefix count")];
    for (int index = 0; index < prefixes.length; index++) {
      prefixes[index] = (index == 0 ? 0 : prefixes[index - 1]) + reader.readSigned();
    }
    return new BlockBounds(
        minWallMicros, maxWallMicros, maxProcess, keyShift, LongArrayList.wrap(prefixes));
  }
}
