package io.isoproof.agent.protocol;

/** The faults that depend on a machine's privileges or installed programs. */
public enum Capability {
  /** Partitions of nodes, clients or recorders. */
  PARTITION,
  PACKET_LOSS,
  CLOCK_OFFSET
}
