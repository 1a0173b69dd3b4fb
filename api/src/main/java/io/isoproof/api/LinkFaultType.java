package io.isoproof.api;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * A fault on network links: those that its parameter {@code shape} selects, or else all links
 * between a target and another node. Isoproof watches and removes the packet filter's rules.
 */
public non-sealed interface LinkFaultType extends FaultType {
  /** One agent's share of a fault's links. Each method returns the evidence of its effect. */
  interface LinkControl {
    /** Drops every packet. */
    String cutLinks() throws IOException;

    /** Drops each packet with {@code probability}, which is between 0 and 1. */
    String dropPackets(double probability) throws IOException;

    /**
     * Delays each packet by {@code latency}, plus or minus up to {@code jitter}. A link's packets
     * stay in order.
     */
    String delayPackets(Duration latency, Duration jitter) throws IOException;

    /** Passes at most {@code bitsPerSecond} on each link, and drops packets on a long backlog. */
    String limitBandwidth(long bitsPerSecond) throws IOException;
  }

  @Override
  default FaultEffect getEffect() {
    return FaultEffect.IMPAIRS_LINKS;
  }

  /** Calls one method of {@code links}, and returns the evidence. */
  String applyFault(LinkControl links, Map<String, String> parameters) throws IOException;
}
