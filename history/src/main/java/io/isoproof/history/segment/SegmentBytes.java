package io.isoproof.history.segment;

import java.io.IOException;

/** Random access to the bytes of one segment. Implementations are thread-safe. */
@FunctionalInterface
public interface SegmentBytes {
  /** Copies {@code length} bytes from {@code offset} to the start of {@code target}. */
  void readBytes(int offset, byte[] target, int length) throws IOException;

  static SegmentBytes ofArray(byte[] contents) {
    return (offset, target, length) -> System.arraycopy(contents, offset, target, 0, length);
  }
}
