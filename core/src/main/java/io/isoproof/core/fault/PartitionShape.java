package io.isoproof.core.fault;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.api.FaultParameter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which links a partition cuts. */
public enum PartitionShape {
  /** The targets and the other nodes cannot reach each other. */
  ISOLATE,
  /** The first half of the targets and the second half cannot reach each other. */
  HALVES,
  /** As {@link #HALVES}, but the middle target still reaches both sides. */
  BRIDGE,
  /** Each target reaches only its nearest neighbours on a ring, so each sees its own majority. */
  RING,
  /** Packets from the other nodes to the targets are dropped. */
  ONE_WAY,
  /** Clients cannot reach the targets. Links between nodes stay up. */
  CLIENTS;

  /** The parameter with which a fault on links selects them. */
  public static final FaultParameter.Choice PARAMETER =
      new FaultParameter.Choice("shape", Stream.of(values()).map(Object::toString).toList());

  /** Returns the shape in a fault's {@code parameters}, if they have one. */
  public static Optional<PartitionShape> findShape(Map<String, String> parameters) {
    return Optional.ofNullable(parameters.get(PARAMETER.name()))
        .map(value -> values()[PARAMETER.values().indexOf(value)]);
  }

  /** Returns whether the shape divides its targets, instead of separating them from the rest. */
  public boolean dividesTargets() {
    return this == HALVES || this == BRIDGE || this == RING;
  }

  /** Returns the smallest node count at which the shape cuts a link. */
  public int getMinNodeCount() {
    return switch (this) {
      case CLIENTS -> 1;
      case ISOLATE, HALVES, ONE_WAY -> 2;
      case BRIDGE -> 3;
      case RING -> 4;
    };
  }

  /** Returns the links that the shape selects. {@code others} are the nodes that are no targets. */
  public List<LinkGroup> listLinkGroups(List<String> targets, List<String> others) {
    int count = targets.size();
    List<String> firstHalf = targets.subList(0, count / 2);
    return switch (this) {
      case ISOLATE -> addReverse(new LinkGroup(targets, others));
      case HALVES -> addReverse(new LinkGroup(firstHalf, targets.subList(count / 2, count)));
      case BRIDGE -> addReverse(new LinkGroup(firstHalf, targets.subList(count / 2 + 1, count)));
      case RING -> listRingGroups(targets);
      case ONE_WAY -> List.of(new LinkGroup(others, targets));
      case CLIENTS -> addReverse(new LinkGroup(List.of(Link.CLIENTS), targets));
    };
  }

  private static List<LinkGroup> addReverse(LinkGroup group) {
    return List.of(group, group.reverse());
  }

  private static List<LinkGroup> listRingGroups(List<String> targets) {
    int count = targets.size();
    int minCutDistance = Math.ceilDiv(count / 2, 2) + 1;
    List<String> twoRounds = Stream.concat(targets.stream(), targets.stream()).toList();
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new LinkGroup(
                    List.of(targets.get(index)),
                    twoRounds.subList(index + minCutDistance, index + count - minCutDistance + 1)))
        .toList();
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
