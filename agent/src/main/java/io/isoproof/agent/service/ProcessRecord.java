package io.isoproof.agent.service;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.util.List;
import java.util.stream.Stream;

/**
 * The state of a process that survives a restart of its agent. A transition and its journal entry
 * are stored in one write.
 *
 * @param faultIds the faults that hold the process in state PAUSED or DOWN
 * @param exitFaultIds the faults that allow the node to exit. They also hold it once it is DOWN.
 * @param ready whether the node's latest server has passed the plugin's readiness check
 * @param stopPending whether a stop has begun, and its result is not yet recorded
 * @param journal the events that no coordinator has acknowledged, oldest first
 */
public record ProcessRecord(
    StartProcess request,
    State state,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> faultIds,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> exitFaultIds,
    boolean ready,
    boolean stopPending,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ProcessEvent> journal) {

  public static ProcessRecord createFirst(StartProcess request) {
    return new ProcessRecord(request, State.RUNNING, List.of(), List.of(), false, false, List.of());
  }

  public ProcessRecord withNewIncarnation() {
    return withState(State.RUNNING).withReadiness(false);
  }

  public ProcessStatus createStatus(long pid, long cpuMillis, long residentBytes) {
    return new ProcessStatus(
        request.name(), request.role(), state, pid, journal, cpuMillis, residentBytes);
  }

  public boolean expectsProcess() {
    return state == State.RUNNING || state == State.PAUSED;
  }

  boolean describesNode() {
    return request.role() == Role.NODE;
  }

  boolean usesPipes() {
    return request.role() == Role.WORKER || request.role() == Role.CHECKER;
  }

  ProcessRecord withRequest(StartProcess newRequest) {
    return new ProcessRecord(
        newRequest, state, faultIds, exitFaultIds, ready, stopPending, journal);
  }

  ProcessRecord withState(State newState) {
    return withState(newState, List.of()).withStopPending(false);
  }

  private ProcessRecord withState(State newState, List<Long> newFaultIds) {
    return new ProcessRecord(
        request, newState, newFaultIds, exitFaultIds, ready, stopPending, journal);
  }

  /** Returns the faults that hold the process or allow its exit. */
  List<Long> listFaultIds() {
    return mergeIds(faultIds, exitFaultIds);
  }

  private static List<Long> mergeIds(List<Long> first, List<Long> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  /** A process that is down stays so until its last fault ends, even if that is a pause. */
  ProcessRecord withFault(long faultId, State faultState) {
    State newState = state == State.DOWN ? state : faultState;
    return withState(
        newState, mergeIds(newState == State.DOWN ? listFaultIds() : faultIds, List.of(faultId)));
  }

  ProcessRecord withoutFault(long faultId) {
    return withState(state, faultIds.stream().filter(id -> id != faultId).toList());
  }

  ProcessRecord withExitsAllowed(long faultId) {
    return (state == State.DOWN ? withFault(faultId, state) : this)
        .withExitFaults(mergeIds(exitFaultIds, List.of(faultId)));
  }

  ProcessRecord withoutExitsAllowed(long faultId) {
    return withExitFaults(exitFaultIds.stream().filter(id -> id != faultId).toList());
  }

  private ProcessRecord withExitFaults(List<Long> newIds) {
    return new ProcessRecord(request, state, faultIds, newIds, ready, stopPending, journal);
  }

  ProcessRecord withReadiness(boolean newReady) {
    return new ProcessRecord(
        request, state, faultIds, exitFaultIds, newReady, stopPending, journal);
  }

  ProcessRecord withStopPending(boolean newStopPending) {
    return new ProcessRecord(
        request, state, faultIds, exitFaultIds, ready, newStopPending, journal);
  }

  public ProcessRecord withJournal(List<ProcessEvent> newJournal) {
    return new ProcessRecord(
        request, state, faultIds, exitFaultIds, ready, stopPending, newJournal);
  }

  ProcessRecord withEvent(ProcessEvent event) {
    return withJournal(Stream.concat(journal.stream(), Stream.of(event)).toList());
  }

  ProcessRecord withoutEvent(long eventId) {
    return withJournal(journal.stream().filter(event -> event.id() != eventId).toList());
  }
}
