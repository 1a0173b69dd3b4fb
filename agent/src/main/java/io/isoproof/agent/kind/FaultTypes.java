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
  public static final FaultType DELAY = new DelayFault();
  public static final FaultType BANDWIDTH = new BandwidthFault();
  public static final FaultType CLOCK_OFFSET = new ClockOffsetFault();
  public static final FaultType POWER_LOSS = new PowerLossFault();
  public static final FaultType UPGRADE = new UpgradeFault();

  public static final List<FaultType> BUILT_IN =
      List.of(
          CRASH,
          RESTART,
          PAUSE,
          PARTITION,
          PACKET_LOSS,
          DELAY,
          BANDWIDTH,
          CLOCK_OFFSET,
          POWER_LOSS,
          new DiskStallFault(),
          new DiskFullFault(),
          new DiskErrorFault(),
          UPGRADE);

  private FaultTypes() {}

  /** Returns whether a fault of {@code kind} needs each node's directory to be a volume. */
  public static boolean requiresVolume(String kind) {
    return findBuiltInType(kind).filter(VolumeFault.class::isInstance).isPresent();
  }

  /** Returns whether a fault of {@code kind} holds packets in a queue of the kernel. */
  public static boolean requiresQueue(String kind) {
    return kind.equals(DELAY.getName()) || kind.equals(BANDWIDTH.getName());
  }

  public static Optional<FaultType> findBuiltInType(String kind) {
    return BUILT_IN.stream().filter(type -> type.getName().equals(kind)).findFirst();
  }
}
