package io.isoproof.recorder.control;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message.ControlRequest;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.SealedLengths;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A coordinator's view of the recorders: the last summary of each. Owned by one thread. */
final class Votes {
  private final List<? extends Endpoint> recorders;
  private final Map<Integer, Summary> summaries = new TreeMap<>();
  private GroupState group;

  Votes(List<? extends Endpoint> recorders) {
    this.recorders = recorders;
    this.group = GroupState.createInitial(recorders.size());
  }

  /** Asks every recorder to adopt {@code fence} and {@code seal} and to send its summary. */
  void requestVotes(Fence fence, SealedLengths seal) {
    ControlRequest request = new ControlRequest(new GroupState(group.vector(), fence, seal, false));
    recorders.forEach(recorder -> recorder.send(request));
  }

  void add(Summary summary) {
    group = group.merge(summary.group());
    summaries.put(summary.recorder(), summary);
  }

  /** Returns the merged fences of all summaries received. */
  Fence getHighestFence() {
    return group.fence();
  }

  /** Returns the summaries of active, current incarnations that satisfy {@code condition}. */
  List<Summary> findVotes(Predicate<Summary> condition) {
    return summaries.values().stream()
        .filter(summary -> summary.active() && summary.isCurrent(group.vector()))
        .filter(condition)
        .toList();
  }

  int getMajoritySize() {
    return Quorums.getMajoritySize(recorders.size());
  }
}
