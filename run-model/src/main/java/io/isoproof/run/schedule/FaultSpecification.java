package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * A fault without its time.
 *
 * @param targets process names; empty until {@code selector} is resolved
 * @param shape used by {@link FaultKind#PARTITION} only
 * @param lossPercent used by {@link FaultKind#PACKET_LOSS} only
 * @param offsetMillis used by {@link FaultKind#CLOCK_OFFSET} only
 * @param cluster the number of the targets' cluster, from 1. It is 0 for other roles than the
 *     database, in a run with one cluster, and for a test file's fault that every cluster gets.
 * @param firstClusterIndex in a cell's schedule, the run-wide index of the cell's first cluster
 */
public record FaultSpecification(
    FaultKind kind,
    TargetRole role,
    TargetSelector selector,
    List<String> targets,
    PartitionShape shape,
    int lossPercent,
    long offsetMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int cluster,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstClusterIndex) {
  public static final int DEFAULT_LOSS_PERCENT = 20;
  public static final long DEFAULT_OFFSET_MILLIS = 10_000;

  /** Creates a specification of a test file. */
  public FaultSpecification(
      FaultKind kind,
      TargetRole role,
      TargetSelector selector,
      List<String> targets,
      PartitionShape shape,
      int lossPercent,
      long offsetMillis,
      int cluster) {
    this(kind, role, selector, targets, shape, lossPercent, offsetMillis, cluster, 0);
  }

  /** Creates a specification with the default shape, loss and offset. */
  public FaultSpecification(FaultKind kind, TargetRole role, TargetSelector selector) {
    this(
        kind,
        role,
        selector,
        List.of(),
        PartitionShape.ISOLATE,
        DEFAULT_LOSS_PERCENT,
        DEFAULT_OFFSET_MILLIS,
        0);
  }

  public FaultSpecification withTargets(TargetSelector newSelector, List<String> newTargets) {
    return new FaultSpecification(
        kind,
        role,
        newSelector,
        newTargets,
        shape,
        lossPercent,
        offsetMillis,
        cluster,
        firstClusterIndex);
  }

  /** Returns this fault in one of several clusters, with the run-wide names of its targets. */
  FaultSpecification assignToCluster(int clusterIndex, int firstIndex) {
    return new FaultSpecification(
        kind,
        role,
        selector,
        targets.stream().map(ClusterNames.formatName(clusterIndex)::concat).toList(),
        shape,
        lossPercent,
        offsetMillis,
        clusterIndex + 1,
        firstIndex);
  }

  /** Returns the targets of a scheduled fault as a test file names them, without their cluster. */
  public List<String> listUnqualifiedTargets() {
    int prefixLength = cluster == 0 ? 0 : ClusterNames.formatName(cluster - 1).length();
    return targets.stream().map(name -> name.substring(prefixLength)).toList();
  }

  /** Returns whether the fault cuts worker processes from the recorders or from nodes. */
  public boolean cutsWorkers() {
    return kind == FaultKind.PARTITION
        && (role == TargetRole.WORKER || shape == PartitionShape.CLIENTS);
  }

  /** Returns the index of the targets' cluster among those of its cell. */
  public int computeClusterIndex() {
    return Math.max(0, cluster - 1 - firstClusterIndex);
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

  /** Returns whether this fault drops packets of database nodes. */
  public boolean affectsNodeLinks() {
    return role == TargetRole.DATABASE && kind.dropsPackets();
  }
}
