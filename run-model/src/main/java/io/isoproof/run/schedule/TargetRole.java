package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import java.util.List;

/** The kind of process that a fault targets. */
public enum TargetRole {
  DATABASE,
  RECORDER,
  WORKER,
  CHECKER,
  AGENT,
  COORDINATOR;

  /** Returns whether {@code type} can be applied to processes of this role. */
  public boolean supportsType(FaultType type) {
    boolean signalsProcess =
        List.of(FaultTypes.CRASH, FaultTypes.RESTART, FaultTypes.PAUSE).contains(type);
    return switch (this) {
      case DATABASE -> true;
      case RECORDER, CHECKER -> signalsProcess;
      case WORKER -> signalsProcess || type.equals(FaultTypes.PARTITION);
      case AGENT, COORDINATOR -> type.equals(FaultTypes.CRASH);
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
