package io.isoproof.agent.protocol;

import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator needs to place processes on a machine.
 *
 * @param name unique in the fleet, and the same after a restart
 * @param host the address at which other machines reach this one
 * @param firstPort the port of recorder 0. The other recorders' ports follow, then a relay's, then
 *     the nodes'.
 * @param nodeNamespaces whether each node gets a network namespace and an address of its own
 * @param roles the roles that the machine's configuration allows
 * @param freeDiskBytes as in {@link DiskSpace}, like {@code freeScratchBytes}
 * @param missingRequirements the built-in fault kinds that cannot be applied, each with the reason
 *     and the remedy
 * @param directory the directory that holds one run directory for each run ID
 * @param activeRun the run that the agent serves, without secret options
 * @param epoch the highest epoch accepted for {@code activeRun}
 * @param optionDigests the digests of its {@code database-options}, by plugin name
 */
public record AgentDescription(
    String name,
    String version,
    String host,
    int firstPort,
    boolean nodeNamespaces,
    List<Role> roles,
    int coreCount,
    long memoryBytes,
    long freeDiskBytes,
    @Nullable Long freeScratchBytes,
    Map<String, String> missingRequirements,
    String directory,
    @Nullable RunAssignment activeRun,
    long epoch,
    Availability availability,
    Map<String, Map<String, String>> optionDigests) {
  /** Whether the agent admits a run other than its active one. */
  public enum Availability {
    /** It has no active run, or one that has lacked a coordinator for too long to resume. */
    AVAILABLE,
    /** The active run has no coordinator, but one may be restarting or taking over. */
    AWAITING_COORDINATOR,
    /** A coordinator of the active run is connected. */
    IN_USE
  }

  private static final int RECORDER_PORT_COUNT = 16;
  private static final int NODES_PER_SUBNET = 250;

  public AgentDescription {
    optionDigests = Objects.requireNonNullElse(optionDigests, Map.of());
  }

  /** Describes an agent without {@code database-options}. */
  public AgentDescription(
      String name,
      String version,
      String host,
      int firstPort,
      boolean nodeNamespaces,
      List<Role> roles,
      int coreCount,
      long memoryBytes,
      long freeDiskBytes,
      @Nullable Long freeScratchBytes,
      Map<String, String> missingRequirements,
      String directory,
      @Nullable RunAssignment activeRun,
      long epoch,
      Availability availability) {
    this(
        name,
        version,
        host,
        firstPort,
        nodeNamespaces,
        roles,
        coreCount,
        memoryBytes,
        freeDiskBytes,
        freeScratchBytes,
        missingRequirements,
        directory,
        activeRun,
        epoch,
        availability,
        Map.of());
  }

  /** Returns how many ports from {@code firstPort} a machine with {@code nodeCount} nodes uses. */
  public static int countPorts(int nodeCount, int portsPerNode) {
    return RECORDER_PORT_COUNT + nodeCount * portsPerNode;
  }

  /** Returns this description with only those of its roles that are in {@code allowedRoles}. */
  public AgentDescription restrictRoles(List<Role> allowedRoles) {
    return new AgentDescription(
        name,
        version,
        host,
        firstPort,
        nodeNamespaces,
        roles.stream().filter(allowedRoles::contains).toList(),
        coreCount,
        memoryBytes,
        freeDiskBytes,
        freeScratchBytes,
        missingRequirements,
        directory,
        activeRun,
        epoch,
        availability,
        optionDigests);
  }

  public boolean hasDiskSpace(long historyBytes, long scratchBytes) {
    return new DiskSpace(freeDiskBytes, freeScratchBytes).canHold(historyBytes, scratchBytes);
  }

  /** Returns the cluster's node {@code index}, with its address on this machine. */
  public Node createNode(int index, String nodeName, int portCount) {
    // 198.18.0.0/15 is reserved for test networks by RFC 2544.
    String nodeHost =
        nodeNamespaces
            ? "198.18." + (1 + index / NODES_PER_SUBNET) + "." + (1 + index % NODES_PER_SUBNET)
            : host;
    return new Node(index, nodeName, nodeHost, firstPort + countPorts(index, portCount));
  }
}
