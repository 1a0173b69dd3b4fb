package io.isoproof.agent.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The disk space that a machine has for a new run.
 *
 * @param freeBytes for the run's files
 * @param freeScratchBytes for the live checker, or null if it shares {@code freeBytes}
 */
public record DiskSpace(long freeBytes, @Nullable Long freeScratchBytes) {
  public boolean canHold(long historyBytes, long scratchBytes) {
    return historyBytes <= freeBytes
        && scratchBytes <= Objects.requireNonNullElse(freeScratchBytes, freeBytes - historyBytes);
  }
}
