package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The result of one cluster's final sweep. An unfinished sweep logs it too, with a {@code failure},
 * whenever it has evidence that a successor could miss. The last record of a cluster counts.
 *
 * @param keyCount the number of keys that the sweep covers
 * @param lostNodes the nodes that were not read because they were lost, even if they return later
 * @param hasProbeCommitted whether reads may have begun, so that an append could release what they
 *     missed
 * @param lostKey a key for which a confirming append has shown a loss
 * @param revealedKey a key with an append that no node had until a confirming append, unless other
 *     missing appends have since appeared on their own
 * @param failure why the sweep did not finish, as a clause such as "c3 never committed after the
 *     last heal"; or null
 */
public record ClusterSwept(
    long timeMillis,
    int clusterIndex,
    long durationMillis,
    long keyCount,
    List<NodeResult> nodes,
    List<String> lostNodes,
    boolean hasProbeCommitted,
    @Nullable Long lostKey,
    @Nullable Long revealedKey,
    @Nullable String failure)
    implements ControlRecord {
  public ClusterSwept {
    lostNodes = Objects.requireNonNullElse(lostNodes, List.of()); // Earlier releases omit it.
  }

  /**
   * What the sweep saw on one node.
   *
   * @param readKeyCount the number of keys for which the node itself answered
   * @param detail a predicate for the node's name that explains {@code status}
   * @param readTimes null if the node answered no read, and in logs of earlier releases
   */
  public record NodeResult(
      String node, long readKeyCount, Status status, String detail, @Nullable ReadTimes readTimes) {
    public NodeResult(String node, long readKeyCount, Status status, String detail) {
      this(node, readKeyCount, status, detail, null);
    }
  }

  /**
   * How long the read of every key took on one node, without the rereads.
   *
   * @param endMillis the time from the start of the cluster's reads to this node's last answer
   * @param medianMicros the median latency of its {@code requestCount} answered requests
   * @param tailMicros their 99th percentile
   */
  public record ReadTimes(
      long endMillis,
      long requestCount,
      @JsonProperty("p50-micros") long medianMicros,
      @JsonProperty("p99-micros") long tailMicros) {}

  /** Returns this result with each stuck node exempt if {@code isExempt}, and else not checked. */
  ClusterSwept resolveStuckNodes(Predicate<String> isExempt) {
    List<NodeResult> resolved =
        nodes.stream()
            .map(
                node ->
                    node.status() != Status.STUCK
                        ? node
                        : isExempt.test(node.node())
                            ? new NodeResult(
                                node.node(), node.readKeyCount(), Status.EXEMPT, node.detail())
                            : new NodeResult(
                                node.node(),
                                node.readKeyCount(),
                                Status.NOT_CHECKED,
                                "had a stuck fault until after the sweep"))
            .toList();
    return new ClusterSwept(
        timeMillis,
        clusterIndex,
        durationMillis,
        keyCount,
        resolved,
        lostNodes,
        hasProbeCommitted,
        lostKey,
        revealedKey,
        failure);
  }

  /** Whether a node converged. */
  public enum Status {
    PASSED,
    FAILED,
    /** Not checked: the node lacked appends when it was last read, but still had time. */
    LAGGING,
    NOT_CHECKED,
    /** Not checked, and need not be: the node is lost or stuck, or the plugin cannot read it. */
    EXEMPT,
    /** Exempt only while its fault is stuck. {@link RunLog#listSweeps} resolves this status. */
    STUCK;

    @JsonValue
    @Override
    public String toString() {
      return Keywords.formatKeyword(this);
    }
  }
}
