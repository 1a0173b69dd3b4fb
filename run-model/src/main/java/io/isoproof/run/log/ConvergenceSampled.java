package io.isoproof.run.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the final sweep read on each node, in a history of an earlier release.
 *
 * @param keyCount the number of keys that the sweep covers in each cluster
 * @param exemptNodes the stuck and lost nodes, which need not converge
 */
public record ConvergenceSampled(
    long timeMillis, long keyCount, List<NodeSample> nodes, List<String> exemptNodes)
    implements ControlRecord {

  /**
   * The sample of one node.
   *
   * @param readKeyCount the number of keys for which the node answered
   * @param failure why the node did not converge, as a predicate for its name, or null
   */
  public record NodeSample(String node, long readKeyCount, @Nullable String failure) {}
}
