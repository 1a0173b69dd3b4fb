package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;

/** A step in a fault's life. */
public enum FaultState {
  /** Logged. The fault is applied only after a majority of recorders has this record. */
  INTENDED,
  APPLIED,
  /**
   * Every agent involved confirmed that the fault is undone and can no longer be applied, and each
   * database node that it targeted is ready again, unless its machine is lost.
   */
  HEALED,
  /** Healing failed or was not confirmed in time. It is retried until the run ends. */
  STUCK;

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
