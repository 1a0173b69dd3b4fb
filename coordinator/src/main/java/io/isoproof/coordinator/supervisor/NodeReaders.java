package io.isoproof.coordinator.supervisor;

import io.isoproof.api.Node;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.placement.Placement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The readers of the final sweep: worker processes that each run beside one node, so that its lists
 * need not cross the network (journal/node-readers.md). A reader runs no workload and is neither
 * restarted nor moved, because the cluster's other processes can do its reads. Owned by the event
 * loop.
 */
public final class NodeReaders {
  /** Exceeds the start of a JVM on one core. A later reader saves less time than it costs. */
  private static final long START_TIMEOUT_MILLIS = 6_000;

  private final RunContext context;
  private final BiConsumer<WorkerSlot, String> processStarter;
  private final Map<String, WorkerSlot> readersByNode = new LinkedHashMap<>();
  private final Map<String, Long> startMillisByNode = new HashMap<>();

  /** Creates a slot for each node. {@code processStarter} starts one on the named agent. */
  NodeReaders(RunContext context, BiConsumer<WorkerSlot, String> processStarter) {
    this.context = context;
    this.processStarter = processStarter;
    int firstIndex = context.getConfiguration().workload().processCount();
    for (int clusterIndex = 0; clusterIndex < context.countClusters(); clusterIndex++) {
      List<Node> nodes = context.database().getAssignment().listNodes(clusterIndex);
      for (Node node : nodes) {
        readersByNode.put(
            node.name(),
            WorkerSlot.createReader(
                context,
                firstIndex + readersByNode.size(),
                node.name(),
                clusterIndex,
                nodes.size()));
      }
    }
  }

  /** Returns the slots, whose indexes continue those of the workload's processes. */
  List<WorkerSlot> listSlots() {
    return List.copyOf(readersByNode.values());
  }

  /** Starts a reader on the agent of each node, unless one runs there or this has been tried. */
  public void startReaders() {
    for (Placement.Location node : context.getPlacement().nodes()) {
      WorkerSlot reader = getReader(node.name());
      if (context.fleet().isAgentResponsive(node.agent())
          && context
              .fleet()
              .findReadyAgent(node.agent())
              .filter(agent -> agent.needsStart(reader.getName()))
              .isPresent()
          && startMillisByNode.putIfAbsent(node.name(), context.getClockMillis()) == null) {
        processStarter.accept(reader, node.agent());
      }
    }
  }

  /** Returns whether reads are worth reserving for the reader of {@code nodeName}. */
  public boolean isStarting(String nodeName) {
    Long startMillis = startMillisByNode.get(nodeName);
    WorkerSlot reader = getReader(nodeName);
    return startMillis != null
        && context.getClockMillis() - startMillis < START_TIMEOUT_MILLIS
        && reader.isAwaitingFirstStatus()
        && !hasFailedToStart(reader)
        && reader.findAgentName().filter(context.fleet()::isAgentResponsive).isPresent();
  }

  /** Returns whether the agent has refused the start, or the process has exited since. */
  private static boolean hasFailedToStart(WorkerSlot reader) {
    return !reader.isAwaitingLog()
        && reader.findReadyAgent().filter(agent -> agent.needsStart(reader.getName())).isPresent();
  }

  public Optional<WorkerSlot> findAvailableReader(String nodeName) {
    return Optional.of(getReader(nodeName)).filter(WorkerSlot::isAvailable);
  }

  /** Returns the slot of the reader of {@code nodeName}, which may have no process. */
  public WorkerSlot getReader(String nodeName) {
    return Objects.requireNonNull(readersByNode.get(nodeName));
  }
}
