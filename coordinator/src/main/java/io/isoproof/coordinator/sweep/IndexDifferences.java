package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ClusterSwept.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fails each node whose secondary index differs from its own table for {@code timeouts.recovery}. A
 * node that still applies its log can differ for a moment. Owned by the event loop.
 */
final class IndexDifferences {
  private final RunContext context;
  private final Map<Integer, Long> firstDifferenceMillisByNode = new HashMap<>();
  private long passStartMillis;

  IndexDifferences(RunContext context) {
    this.context = context;
  }

  void startPass() {
    passStartMillis = context.getClockMillis();
  }

  /** Takes the result of a complete comparison, and returns whether it must be repeated. */
  boolean recordComparison(SweptNode node, @Nullable String difference) {
    if (difference == null) {
      firstDifferenceMillisByNode.remove(node.index);
      return false;
    }
    Duration timeout = context.getTimeouts().recovery();
    long firstMillis =
        firstDifferenceMillisByNode.computeIfAbsent(node.index, _ -> context.getClockMillis());
    if (passStartMillis < node.computeLagDeadlineMillis(firstMillis + timeout.toMillis())) {
      return true;
    }
    node.setStatus(Status.FAILED, difference + ", after " + formatDuration(timeout));
    return false;
  }
}
