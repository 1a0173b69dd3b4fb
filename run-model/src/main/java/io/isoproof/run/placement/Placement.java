package io.isoproof.run.placement;

import io.isoproof.transport.Addresses;
import java.util.List;

/**
 * Where the processes that own data run. It is fixed for the run; workers and the checker move.
 *
 * @param nodes the managed database nodes; empty if the run attaches to a running cluster
 */
public record Placement(List<Location> recorders, List<Location> nodes) {
  /** One process, its agent and the address on which it listens. */
  public record Location(String name, String agent, String host, int port) {
    public String formatAddress() {
      return Addresses.format(host, port);
    }
  }

  public List<String> listRecorderAddresses() {
    return recorders.stream().map(Location::formatAddress).toList();
  }
}
