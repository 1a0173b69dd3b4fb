package io.isoproof.recorder.protocol;

import io.isoproof.recorder.protocol.Message.ControlRequest;
import io.isoproof.recorder.protocol.Message.Summary;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A client's view of the recorders: the last summary of each. Owned by one thread. */
public final class Votes {
  private final List<? extends Endpoint> recorders;
  private final Map<Integer, Summary> summaries = new TreeMap<>();
  private GroupState group;

  public Votes(List<? extends Endpoint> recorders) {
    this.recorders = recorders;
    this.group = GroupState.createInitial(recorders.size());
  }

  /** Asks every recorder to adopt {@code fence} and {@code seal} and to send its summary. */
  public void requestVotes(Fence fence, SealedLengths seal) {
    sendRequest(new GroupState(group.vector(), fence, seal, false, ClosedStreams.NONE));
  }

  /** Asks every recorder to adopt {@code closedStreams} and to send its summary. */
  public void requestClosure(Fence fence, ClosedStreams closedStreams) {
    sendRequest(new GroupState(group.vector(), fence, SealedLengths.NONE, false, closedStreams));
  }

  private void sendRequest(GroupState requested) {
    ControlRequest request = new ControlRequest(requested);
    recorders.forEach(recorder -> recorder.send(request));
  }

  public void add(Summary summary) {
    group = group.merge(summary.group());
    summaries.put(summary.recorder(), summary);
  }

  /** Returns the merged fences of all summaries received. */
  public Fence getHighestFence() {
    return group.fence();
  }

  /** Returns the seal with the highest epoch in all summaries received. */
  public SealedLengths getHighestSeal() {
    return group.seal();
  }

  /** Returns the merged closures of all summaries received. */
  public ClosedStreams getClosedStreams() {
    return group.closedStreams();
  }

  /** Returns the summaries of active, current incarnations that satisfy {@code condition}. */
  public List<Summary> findVotes(Predicate<Summary> condition) {
    return summaries.values().stream()
        .filter(summary -> summary.active() && summary.isCurrent(group.vector()))
        .filter(condition)
        .toList();
  }

  public int getMajoritySize() {
    return Quorums.getMajoritySize(recorders.size());
  }
}
