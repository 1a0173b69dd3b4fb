package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonValue;

/** The kind of process that a fault targets. */
public enum TargetRole {
  DATABASE,
  RECORDER,
  WORKER,
  CHECKER,
  AGENT,
  COORDINATOR;

  /** Returns whether {@code kind} can be applied to processes of this role. */
  public boolean supportsKind(FaultKind kind) {
    return switch (this) {
      case DATABASE -> true;
      case RECORDER, CHECKER -> kind.suspendsProcess();
      case WORKER -> kind.suspendsProcess() || kind == FaultKind.PARTITION;
      case AGENT, COORDINATOR -> kind == FaultKind.CRASH;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}
