package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonValue;

/** What a fault does to its targets. */
public enum FaultKind {
  /** SIGKILL. Healing starts the process again. */
  CRASH,
  /** A clean stop. Healing starts the process again. */
  RESTART,
  PAUSE,
  /** Cuts links between nodes, or cuts worker processes from the recorders. */
  PARTITION,
  PACKET_LOSS,
  CLOCK_OFFSET;

  /** Returns whether the targets do not run while the fault is active. */
  public boolean suspendsProcess() {
    return this == CRASH || this == RESTART || this == PAUSE;
  }

  public boolean dropsPackets() {
    return this == PARTITION || this == PACKET_LOSS;
  }

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
