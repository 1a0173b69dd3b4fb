package io.isoproof.run.placement;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.recorder.protocol.RecorderLocation;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.transport.Addresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Where the processes that own data run. Nodes stay for the whole run, and a recorder moves when
 * its machine is lost.
 *
 * @param nodes the managed database nodes; empty if the run attaches to a running cluster
 * @param cells empty unless the run is divided. Each cell then has the recorders and nodes in a
 *     placement of its own
 */
public record Placement(
    List<Location> recorders,
    List<Location> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Cell> cells) {
  public Placement {
    cells = Objects.requireNonNullElse(cells, List.of());
  }

  public Placement(List<Location> recorders, List<Location> nodes) {
    this(recorders, nodes, List.of());
  }

  /**
   * One process, its agent and the address on which it listens.
   *
   * @param placementEpoch 0, unless the process is a recorder's replacement
   */
  public record Location(String name, String agent, String host, int port, int placementEpoch) {
    public Location(String name, String agent, String host, int port) {
      this(name, agent, host, port, 0);
    }

    private RecorderLocation toRecorderLocation() {
      return new RecorderLocation(formatAddress(), placementEpoch, agent);
    }

    private Location mergeLocation(RecorderLocation other) {
      if (other.epoch() == 0 || other.compareTo(toRecorderLocation()) <= 0) {
        return this;
      }
      InetSocketAddress address = Addresses.parseUnresolved(other.address());
      return new Location(
          name, other.agent(), address.getHostString(), address.getPort(), other.epoch());
    }

    public String formatAddress() {
      return Addresses.format(host, port);
    }
  }

  public long countNodeMachines() {
    return nodes.stream().map(Location::host).distinct().count();
  }

  public List<String> listRecorderAddresses() {
    return toRecorderPlacement().formatAddresses();
  }

  public RecorderPlacement toRecorderPlacement() {
    return new RecorderPlacement(recorders.stream().map(Location::toRecorderLocation).toList());
  }

  /** Returns this placement with the replacements that {@code known} adds to it. */
  public Placement mergeRecorders(RecorderPlacement known) {
    return new Placement(
        IntStream.range(0, recorders.size())
            .mapToObj(index -> recorders.get(index).mergeLocation(known.getLocation(index)))
            .toList(),
        nodes,
        cells);
  }
}
