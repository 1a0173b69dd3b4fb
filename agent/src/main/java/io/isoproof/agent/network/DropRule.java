package io.isoproof.agent.network;

import org.jspecify.annotations.Nullable;

/**
 * Selects packets to drop.
 *
 * @param source a numeric IP address, or null for any
 * @param destination a numeric IP address, or null for any
 * @param condition further nftables matches, or empty
 */
record DropRule(
    Hook hook, @Nullable String source, @Nullable String destination, String condition) {
  /** The netfilter hook that sees the packets. */
  enum Hook {
    INPUT,
    FORWARD,
    OUTPUT
  }
}
