package io.isoproof.agent.kind;

import io.isoproof.api.FaultType;
import java.util.List;
import java.util.Optional;

/** The kinds of fault that Isoproof itself defines. */
public final class FaultTypes {
  public static final FaultType CRASH = new CrashFault();
  public static final FaultType RESTART = new RestartFault();
  public static final FaultType PAUSE = new PauseFault();
  public static final FaultType PARTITION = new PartitionFault();
  public static final FaultType PACKET_LOSS = new PacketLossFault();
  public static final FaultType CLOCK_OFFSET = new ClockOffsetFault();

  public static final List<FaultType> BUILT_IN =
      List.of(CRASH, RESTART, PAUSE, PARTITION, PACKET_LOSS, CLOCK_OFFSET);

  private FaultTypes() {}

  public static Optional<FaultType> findBuiltInType(String kind) {
    return BUILT_IN.stream().filter(type -> type.getName().equals(kind)).findFirst();
  }
}
