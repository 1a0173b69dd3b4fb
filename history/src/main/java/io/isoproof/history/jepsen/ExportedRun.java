package io.isoproof.history.jepsen;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an export takes from the log of a run.
 *
 * @param workloadStartMicros the wall time from which the export's times count, unless a
 *     transaction started earlier
 * @param faults become nemesis operations, which a {@link JepsenHistory} skips
 */
public record ExportedRun(@Nullable Long workloadStartMicros, List<ExportedFault> faults) {
  /** The value for a history that no run recorded. */
  public static final ExportedRun NONE = new ExportedRun(null, List.of());
}
