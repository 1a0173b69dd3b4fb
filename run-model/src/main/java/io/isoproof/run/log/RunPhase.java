package io.isoproof.run.log;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;

/** The phases of a run, in order. */
public enum RunPhase {
  STARTING,
  RUNNING,
  HEALING,
  SWEEPING,
  SEALING,
  CHECKING,
  FINISHED;

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
