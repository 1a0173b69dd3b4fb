package io.isoproof.history.jepsen;

import org.jspecify.annotations.Nullable;

/**
 * A fault that an export has as operations of Jepsen's nemesis. Times are wall times.
 *
 * @param confirmedMicros when it was known to be in effect
 * @param healedMicros null if it never healed
 */
public record ExportedFault(
    int id,
    String description,
    long requestedMicros,
    long confirmedMicros,
    @Nullable Long healedMicros) {}
