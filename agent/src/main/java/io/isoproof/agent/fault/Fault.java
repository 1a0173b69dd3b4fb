package io.isoproof.agent.fault;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * A fault, in terms of process names. The same value may be sent to several agents: each applies
 * the part that concerns its own processes.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Fault.ProcessFault.class),
  @JsonSubTypes.Type(Fault.LinkFault.class),
  @JsonSubTypes.Type(Fault.RecorderPartition.class)
})
public sealed interface Fault {
  /** Returns the name of the fault's {@link io.isoproof.api.FaultType}. */
  String kind();

  Map<String, String> parameters();

  /** Returns whether this is a step of an upgrade, which a restarted agent completes. */
  default boolean upgradesNode() {
    return kind().equals(FaultTypes.UPGRADE.getName());
  }

  /**
   * A fault for the agents that supervise the named processes. The heal starts no worker process,
   * because the coordinator must give that a new stream ID. The name {@code
   * ProcessStatus.AGENT_PROCESS_NAME} kills the agent.
   *
   * @param removedNodes the targets on all agents if the fault removes nodes, and otherwise empty
   */
  record ProcessFault(
      String kind,
      Map<String, String> parameters,
      List<String> processNames,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> removedNodes)
      implements Fault {
    public ProcessFault(String kind, Map<String, String> parameters, List<String> processNames) {
      this(kind, parameters, processNames, List.of());
    }

    public ProcessFault(FaultType type, List<String> processNames) {
      this(type.getName(), Map.of(), processNames);
    }
  }

  /** A fault that an agent applies with its packet filter. */
  sealed interface NetworkFault extends Fault {}

  /**
   * A fault for the agents at both ends of each link. The agents of {@link Link#CLIENTS} are those
   * with worker processes.
   *
   * @param groups have no link in common
   * @param undeclaredPorts each node's ports beyond the declared ones, as its agent has reported
   *     them
   */
  record LinkFault(
      String kind,
      Map<String, String> parameters,
      List<LinkGroup> groups,
      Map<String, SortedSet<Integer>> undeclaredPorts)
      implements NetworkFault {
    public LinkFault withUndeclaredPorts(Map<String, SortedSet<Integer>> portsByNode) {
      return new LinkFault(kind, parameters, groups, portsByNode);
    }
  }

  /** A fault on the links between worker processes and all recorders. */
  record RecorderPartition(String kind, Map<String, String> parameters, List<String> workerNames)
      implements NetworkFault {}
}
