package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The nodes of one cluster that are removed or wiped, and the appends that probe their copies. */
final class SimulatedMembership {
  /** The points of a fault at which a test can make the harness fail. */
  enum Step {
    STOPPED,
    REPLICATED,
    ERASED,
    REMOVED,
    ADDED,
    REJOINING
  }

  /** Like MongoDB's: the node keeps running, and both directions need a quorum. */
  record RemoveMemberFault() implements NodeFaultType {
    @Override
    public String getName() {
      return "remove-member";
    }

    @Override
    public FaultEffect getEffect() {
      return FaultEffect.REMOVES_NODE;
    }

    @Override
    public String applyFault(FaultContext context) throws IOException {
      SimulatedNode node = getNode(context);
      node.database.membership.removeMember(node, context.getFaultId());
      return "removed";
    }

    @Override
    public String undoFault(FaultContext context) throws IOException {
      SimulatedNode node = getNode(context);
      node.database.membership.addMember(node);
      return "added";
    }

    private static SimulatedNode getNode(FaultContext context) {
      return ((SimulatedProcessControl) ProcessFaultContext.getControl(context)).getNode();
    }
  }

  private record Probe(long faultId, int nodeIndex) {}

  /** Is called in the agent of the step's node. */
  BiConsumer<Step, SimulatedMachine> stepListener = (_, _) -> {};

  int erasureCount;

  private final SimulatedRun run;
  private final SimulatedDatabase database;
  private final Set<Integer> removedIndexes = new HashSet<>();

  /** The nodes that were removed or wiped, and that no probe has found to have rejoined. */
  private final Set<Integer> absentIndexes = new HashSet<>();

  /** The stopped nodes for which a later append has been seen on the other voters. */
  private final Set<SimulatedNode> replicatedNodes = new HashSet<>();

  private final Map<Probe, Long> commitMillisByProbe = new HashMap<>();

  SimulatedMembership(SimulatedRun run, SimulatedDatabase database) {
    this.run = run;
    this.database = database;
  }

  boolean isRemoved(int nodeIndex) {
    return removedIndexes.contains(nodeIndex);
  }

  List<String> listAbsentNodes() {
    return absentIndexes.stream().map(index -> run.getNodeName(database, index)).toList();
  }

  List<String> listRemainingVoters(List<String> removedNodes) {
    return IntStream.range(0, database.nodeCount)
        .mapToObj(index -> run.getNodeName(database, index))
        .filter(name -> !removedNodes.contains(name))
        .toList();
  }

  /** An agent's call takes no virtual time, so this makes one attempt. */
  void awaitReplication(SimulatedAgent agent, String name, List<String> voters) throws IOException {
    SimulatedNode node = database.getNode(SimulatedNode.parseIndex(name));
    assertThat(node.isAlive()).as("%s runs when the append is committed", name).isFalse();
    stepListener.accept(Step.STOPPED, agent.machine);
    for (String voter : voters) {
      if (!database.hasApplied(
          agent, SimulatedNode.parseIndex(voter), run.simulator.getNowMillis())) {
        throw new IOException(voter + " lacks an append from after the stop");
      }
    }
    replicatedNodes.add(node);
    stepListener.accept(Step.REPLICATED, agent.machine);
  }

  void eraseData(SimulatedNode node) {
    assertThat(replicatedNodes).as("the nodes that may be erased").contains(node);
    markAbsent(node);
    erasureCount++;
    database.emptyReplica(node.index);
    stepListener.accept(Step.ERASED, node.machine);
  }

  private void removeMember(SimulatedNode node, long faultId) throws IOException {
    requirePrimary(node);
    run.observer.observeEffect(faultId, node.machine);
    markAbsent(node);
    removedIndexes.add(node.index);
    stepListener.accept(Step.REMOVED, node.machine);
  }

  private void addMember(SimulatedNode node) throws IOException {
    if (isRemoved(node.index)) {
      requirePrimary(node);
      removedIndexes.remove(node.index);
      stepListener.accept(Step.ADDED, node.machine);
    }
  }

  private void requirePrimary(SimulatedNode node) throws IOException {
    if (database.findPrimary(node.machine.getAgent()) < 0) {
      throw new IOException("the cluster has no primary");
    }
  }

  private void markAbsent(SimulatedNode node) {
    run.simulator.addTrace(node.name + " is removed or wiped");
    absentIndexes.add(node.index);
    assertThat(2 * absentIndexes.size())
        .as("twice the number of nodes that have not rejoined")
        .isLessThan(database.nodeCount);
  }

  boolean checkRejoin(SimulatedAgent agent, String name, long faultId) throws IOException {
    int index = SimulatedNode.parseIndex(name);
    stepListener.accept(Step.REJOINING, agent.machine);
    if (database.findPrimary(agent) < 0) {
      throw new IOException("no append commits");
    }
    long commitMillis =
        commitMillisByProbe.computeIfAbsent(
            new Probe(faultId, index), _ -> run.simulator.getNowMillis());
    boolean hasRejoined = database.hasApplied(agent, index, commitMillis);
    if (hasRejoined) {
      absentIndexes.remove(index);
    }
    return hasRejoined;
  }
}
