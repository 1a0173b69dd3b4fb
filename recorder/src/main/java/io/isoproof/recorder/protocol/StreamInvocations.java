package io.isoproof.recorder.protocol;

import java.util.List;

/**
 * The number of each stream's recorded invocations.
 *
 * @param byKeySpace the parts of {@code sums} that use each key space
 */
public record StreamInvocations(StreamCounts sums, List<StreamCounts> byKeySpace) {
  public static final StreamInvocations EMPTY =
      new StreamInvocations(StreamCounts.EMPTY, List.of());
}
