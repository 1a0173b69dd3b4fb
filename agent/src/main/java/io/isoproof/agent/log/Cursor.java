package io.isoproof.agent.log;

/**
 * A position in a log. The content before it identifies the log, so a cursor stays valid in a
 * renamed file or a copy, and becomes invalid when its file is truncated.
 *
 * @param checksum of the log's first bytes, and of those just before {@code offset}
 */
record Cursor(long offset, long checksum) {
  static final Cursor START = new Cursor(0, 0);
}
