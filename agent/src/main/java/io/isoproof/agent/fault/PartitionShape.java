package io.isoproof.agent.fault;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.api.FaultParameter;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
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

  /**
   * Returns whether packets from one node to another are dropped. An index is the node's position
   * among the {@code targetCount} targets, or -1 for a node that is not a target.
   */
  public boolean cutsLink(int senderIndex, int receiverIndex, int targetCount) {
    if (dividesTargets() && (senderIndex < 0 || receiverIndex < 0)) {
      return false;
    }
    int middle = targetCount / 2;
    boolean crossesMiddle = (senderIndex < middle) != (receiverIndex < middle);
    int distance = Math.abs(senderIndex - receiverIndex);
    return switch (this) {
      case ISOLATE -> (senderIndex < 0) != (receiverIndex < 0);
      case HALVES -> crossesMiddle;
      case BRIDGE -> crossesMiddle && senderIndex != middle && receiverIndex != middle;
      case RING -> Math.min(distance, targetCount - distance) > Math.ceilDiv(middle, 2);
      case ONE_WAY -> senderIndex < 0 && receiverIndex >= 0;
      case CLIENTS -> false;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
