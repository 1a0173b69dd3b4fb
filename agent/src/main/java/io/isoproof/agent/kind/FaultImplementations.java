package io.isoproof.agent.kind;

import io.isoproof.agent.network.NftablesFilter;
import io.isoproof.agent.network.PacketQueue;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import java.util.List;
import java.util.Optional;

/** The kinds of {@link FaultTypes}, as an agent applies them. */
public final class FaultImplementations {
  public static final List<FaultType> NODE_FAULTS =
      List.of(
          new CrashFault(),
          new RestartFault(),
          new PauseFault(),
          new ClockOffsetFault(),
          new PowerLossFault(),
          new DiskStallFault(),
          new DiskFullFault(),
          new DiskErrorFault(),
          new UpgradeFault());

  private FaultImplementations() {}

  /** A kind of fault on links acts only through the API, so its declaration implements it. */
  public static Optional<FaultType> findBuiltInType(String kind) {
    return NODE_FAULTS.stream()
        .filter(type -> type.getName().equals(kind))
        .findFirst()
        .or(() -> FaultTypes.findBuiltInType(kind));
  }

  /** Returns what this machine lacks for the built-in {@code type}, with the remedy. */
  public static Optional<String> findMissingRequirement(FaultType type) {
    if (FaultTypes.requiresQueue(type.getName())) {
      return PacketQueue.findProblem();
    }
    return type.equals(FaultTypes.PACKET_LOSS)
        ? NftablesFilter.findProblem()
        : findBuiltInType(type.getName()).orElseThrow().findMissingRequirement();
  }
}
