package io.isoproof.history.codec;

/**
 * The alternatives that journal/segment-format.md compares. A system property selects one. {@link
 * #VARINTS} is another format, so its reader needs the property too.
 */
enum ColumnCodec {
  /** Byte planes with zstd at the writer's level. */
  ZSTD,
  /** Byte planes with a negative zstd level, which finds repeats but has no entropy coding. */
  ZSTD_FAST,
  /** Byte planes without compression. */
  PLANES,
  /** One LEB128 integer for each value. */
  VARINTS;

  static final ColumnCodec SELECTED = valueOf(System.getProperty("isoproof.columnCodec", "ZSTD"));

  int selectLevel(int requestedLevel) {
    return switch (this) {
      case ZSTD -> requestedLevel;
      case ZSTD_FAST -> -1;
      case PLANES, VARINTS -> ColumnWriter.NO_COMPRESSION;
    };
  }
}
