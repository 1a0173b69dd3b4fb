package io.isoproof.core.fault;

import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultType;
import io.isoproof.api.PluginOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Declares the kinds of fault that Isoproof itself defines. */
public final class FaultTypes {
  public static final FaultParameter.SignedDuration CLOCK_OFFSET_PARAMETER =
      new FaultParameter.SignedDuration("offset", Duration.ofSeconds(10));

  public static final FaultType CRASH = new NodeFaultDeclaration("crash", FaultEffect.STOPS_NODE);
  public static final FaultType RESTART =
      new NodeFaultDeclaration("restart", FaultEffect.STOPS_NODE);
  public static final FaultType PAUSE =
      new NodeFaultDeclaration("pause", FaultEffect.SUSPENDS_NODE);
  public static final FaultType PARTITION = new PartitionFault();
  public static final FaultType PACKET_LOSS = new PacketLossFault();
  public static final FaultType DELAY = new DelayFault();
  public static final FaultType BANDWIDTH = new BandwidthFault();
  public static final FaultType CLOCK_OFFSET =
      new NodeFaultDeclaration("clock-offset", FaultEffect.IMPAIRS_NODE, CLOCK_OFFSET_PARAMETER);
  public static final FaultType POWER_LOSS =
      new NodeFaultDeclaration("power-loss", FaultEffect.STOPS_NODE);
  public static final FaultType DISK_STALL =
      new NodeFaultDeclaration("disk-stall", FaultEffect.IMPAIRS_NODE);
  public static final FaultType DISK_FULL =
      new NodeFaultDeclaration("disk-full", FaultEffect.IMPAIRS_NODE);
  public static final FaultType DISK_ERROR =
      new NodeFaultDeclaration("disk-error", FaultEffect.IMPAIRS_NODE);
  public static final FaultType UPGRADE =
      new NodeFaultDeclaration(
          "upgrade", FaultEffect.STOPS_NODE, new FaultParameter.Identifier(PluginOption.VERSION));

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
          DISK_STALL,
          DISK_FULL,
          DISK_ERROR,
          UPGRADE);

  private FaultTypes() {}

  /** Returns whether a fault of {@code kind} needs each node's directory to be a volume. */
  public static boolean requiresVolume(String kind) {
    return Stream.of(POWER_LOSS, DISK_STALL, DISK_FULL, DISK_ERROR)
        .map(FaultType::getName)
        .anyMatch(kind::equals);
  }

  /** Returns whether a fault of {@code kind} holds packets in a queue of the kernel. */
  public static boolean requiresQueue(String kind) {
    return kind.equals(DELAY.getName()) || kind.equals(BANDWIDTH.getName());
  }

  public static Optional<FaultType> findBuiltInType(String kind) {
    return BUILT_IN.stream().filter(type -> type.getName().equals(kind)).findFirst();
  }
}
