package io.isoproof.agent.service;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a process that survives a restart of its agent.
 *
 * @param faultIds the faults that hold the process in state PAUSED or DOWN
 */
public record ProcessRecord(
    StartProcess request,
    State state,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> faultIds,
    int unplannedExitCount,
    @Nullable String lastExit,
    @Nullable Integer lastExitCode) {

  public ProcessStatus createStatus(long pid, long cpuMillis, long residentBytes) {
    return new ProcessStatus(
        request.name(),
        request.role(),
        state,
        pid,
        unplannedExitCount,
        lastExit,
        lastExitCode,
        cpuMillis,
        residentBytes);
  }

  public boolean expectsProcess() {
    return state == State.RUNNING || state == State.PAUSED;
  }

  boolean usesPipes() {
    return request.role() == Role.WORKER || request.role() == Role.CHECKER;
  }

  ProcessRecord withRequest(StartProcess newRequest) {
    return new ProcessRecord(
        newRequest, state, faultIds, unplannedExitCount, lastExit, lastExitCode);
  }

  ProcessRecord withState(State newState) {
    return withState(newState, List.of());
  }

  private ProcessRecord withState(State newState, List<Long> newFaultIds) {
    return new ProcessRecord(
        request, newState, newFaultIds, unplannedExitCount, lastExit, lastExitCode);
  }

  /** A process that is down stays so until its last fault ends, even if that is a pause. */
  ProcessRecord withFault(long faultId, State faultState) {
    return withState(
        state == State.DOWN ? state : faultState,
        Stream.concat(faultIds.stream(), Stream.of(faultId)).toList());
  }

  ProcessRecord withoutFault(long faultId) {
    return withState(state, faultIds.stream().filter(id -> id != faultId).toList());
  }

  ProcessRecord withUnplannedExit(String description, OptionalInt exitCode) {
    return new ProcessRecord(
        request,
        state,
        faultIds,
        unplannedExitCount + 1,
        description,
        exitCode.isPresent() ? exitCode.getAsInt() : null);
  }
}
