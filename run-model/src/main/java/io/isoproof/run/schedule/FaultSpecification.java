package io.isoproof.run.schedule;

import java.util.List;

/**
 * A fault without its time.
 *
 * @param targets process names; empty until {@code selector} is resolved
 * @param shape used by {@link FaultKind#PARTITION} only
 * @param lossPercent used by {@link FaultKind#PACKET_LOSS} only
 * @param offsetMillis used by {@link FaultKind#CLOCK_OFFSET} only
 */
public record FaultSpecification(
    FaultKind kind,
    TargetRole role,
    TargetSelector selector,
    List<String> targets,
    PartitionShape shape,
    int lossPercent,
    long offsetMillis) {
  public static final int DEFAULT_LOSS_PERCENT = 20;
  public static final long DEFAULT_OFFSET_MILLIS = 10_000;

  /** Creates a specification with the default shape, loss and offset. */
  public FaultSpecification(FaultKind kind, TargetRole role, TargetSelector selector) {
    this(
        kind,
        role,
        selector,
        List.of(),
        PartitionShape.ISOLATE,
        DEFAULT_LOSS_PERCENT,
        DEFAULT_OFFSET_MILLIS);
  }

  public FaultSpecification withTargets(TargetSelector newSelector, List<String> newTargets) {
    return new FaultSpecification(
        kind, role, newSelector, newTargets, shape, lossPercent, offsetMillis);
  }

  /** Returns a short description, such as {@code partition (isolate) n2 [primaries]}. */
  public String formatDescription() {
    String parameter =
        switch (kind) {
          case CRASH, RESTART, PAUSE -> "";
          case PARTITION -> " (" + shape + ")";
          case PACKET_LOSS -> " (" + lossPercent + "%)";
          case CLOCK_OFFSET -> " (%+d ms)".formatted(offsetMillis);
        };
    int shownCount = Math.min(targets.size(), 9);
    return kind
        + parameter
        + (role == TargetRole.AGENT ? " agent " : " ")
        + String.join(",", targets.subList(0, shownCount))
        + (shownCount < targets.size() ? " and " + (targets.size() - shownCount) + " more" : "")
        + (selector == TargetSelector.PRIMARIES ? " [primaries]" : "");
  }
}
