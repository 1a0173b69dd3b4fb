package io.isoproof.agent.fault;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * A fault, in terms of process names. The same value may be sent to several agents: each applies
 * the part that concerns its own processes.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Fault.Crash.class),
  @JsonSubTypes.Type(Fault.Restart.class),
  @JsonSubTypes.Type(Fault.Pause.class),
  @JsonSubTypes.Type(Fault.ClockOffset.class),
  @JsonSubTypes.Type(Fault.Partition.class),
  @JsonSubTypes.Type(Fault.PacketLoss.class),
  @JsonSubTypes.Type(Fault.RecorderPartition.class)
})
public sealed interface Fault {
  /** A fault for the agents that supervise the named processes. */
  sealed interface ProcessFault extends Fault {
    List<String> processNames();
  }

  /**
   * A fault for the agents at both ends of each link. The agents of {@link Link#CLIENTS} are those
   * with worker processes.
   */
  sealed interface NetworkFault extends Fault {}

  /** A fault on the links of database nodes. */
  sealed interface LinkFault extends NetworkFault {
    List<Link> links();

    /** Returns each node's ports beyond the declared ones, as its agent has reported them. */
    Map<String, SortedSet<Integer>> undeclaredPorts();

    LinkFault withUndeclaredPorts(Map<String, SortedSet<Integer>> portsByNode);
  }

  /**
   * Kills each process tree with SIGKILL. Healing starts it again, except for a worker process,
   * which the coordinator must start with a new stream ID. The name {@code
   * ProcessStatus.AGENT_PROCESS_NAME} kills the agent.
   */
  record Crash(List<String> processNames) implements ProcessFault {}

  /** Stops each process cleanly. Healing is the same as for {@link Crash}. */
  record Restart(List<String> processNames) implements ProcessFault {}

  /** Stops each process tree with SIGSTOP. Healing sends SIGCONT. */
  record Pause(List<String> processNames) implements ProcessFault {}

  /** Shifts the wall clock that each database node reads. */
  record ClockOffset(List<String> processNames, long offsetMillis) implements ProcessFault {}

  /** Drops every packet on the links. */
  record Partition(List<Link> links, Map<String, SortedSet<Integer>> undeclaredPorts)
      implements LinkFault {
    public Partition(List<Link> links) {
      this(links, Map.of());
    }

    @Override
    public LinkFault withUndeclaredPorts(Map<String, SortedSet<Integer>> portsByNode) {
      return new Partition(links, portsByNode);
    }
  }

  /** Drops each packet on the links with {@code probability}. */
  record PacketLoss(
      List<Link> links, double probability, Map<String, SortedSet<Integer>> undeclaredPorts)
      implements LinkFault {
    public PacketLoss {
      if (!(probability > 0 && probability <= 1)) {
        throw new IllegalArgumentException("probability must be in (0, 1], but is " + probability);
      }
    }

    public PacketLoss(List<Link> links, double probability) {
      this(links, probability, Map.of());
    }

    @Override
    public LinkFault withUndeclaredPorts(Map<String, SortedSet<Integer>> portsByNode) {
      return new PacketLoss(links, probability, portsByNode);
    }
  }

  /** Cuts worker processes from all recorders, but not from the database. */
  record RecorderPartition(List<String> workerNames) implements NetworkFault {}
}
