package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;

/** Whether a database node serves, and if not, why. A node is up again only once it is ready. */
public enum NodeState {
  /** A process that this run started has passed the plugin's readiness check. */
  UP,
  /** A crash, restart or pause fault holds it. Network and clock faults leave a node up. */
  HELD,
  /** It exited without a request. */
  EXITED,
  /** The harness or a reboot stopped it outside the fault schedule. */
  STOPPED,
  /** Its agent does not report, or it has never been ready. */
  UNOBSERVED;

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
