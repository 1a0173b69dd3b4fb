package io.isoproof.recorder.writer;

/**
 * Bounds on the memory that a slow or dead minority can occupy in a writer.
 *
 * @param windowBytes unacknowledged bytes at which the writer stops sending to one recorder. More
 *     than 8 writers share 8 such windows
 * @param retainedBytes bytes of recorded batches kept for recorders that lack them. A recorder that
 *     is further behind catches up from its peers
 */
public record BufferLimits(int windowBytes, int retainedBytes) {
  public static final BufferLimits DEFAULT = new BufferLimits(1 << 20, 16 << 20);
}
