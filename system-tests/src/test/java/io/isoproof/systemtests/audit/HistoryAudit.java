package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares a history with the clients' journals. Each check returns its violations. Immutable. */
final class HistoryAudit {
  private final List<ClientCall> calls;
  private final List<HistoryEntry> entries;
  private final Map<String, ClientCall> callsById;
  private final Map<String, HistoryEntry> entriesByCallId = new HashMap<>();

  /** Takes {@code calls} in start order and {@code entries} in rank order. */
  HistoryAudit(List<ClientCall> calls, List<HistoryEntry> entries) {
    DigestCalls digests = new DigestCalls(calls, entries);
    this.calls = digests.listCalls();
    this.entries = digests.getEntries();
    callsById = this.calls.stream().collect(Collectors.toMap(ClientCall::formatId, call -> call));
    streamMatchedEntries().forEach(entry -> entriesByCallId.put(entry.callId(), entry));
  }

  /** P1: an invocation is recorded before it reaches the database, so each call has an entry. */
  List<String> findLostInvocations() {
    Map<List<Operation>, Integer> unpairedCounts = new HashMap<>();
    entries.stream()
        .filter(entry -> entry.callId() == null)
        .forEach(entry -> unpairedCounts.merge(entry.operations(), 1, Integer::sum));
    List<String> violations = new ArrayList<>();
    for (ClientCall call : calls) {
      if (!hasCompletion(call)
          && unpairedCounts.merge(Operation.removeResults(call.operations()), -1, Integer::sum)
              < 0) {
        violations.add("the history has no invocation of " + call);
      }
    }
    return violations;
  }

  /**
   * P1: a worker records the completion of call i before the invocation of call i + {@code
   * lookahead} + 1. If that call started, a majority had acknowledged the completion.
   */
  List<String> findLostCompletions(int lookahead) {
    return groupCallsByWorker().stream()
        .flatMap(
            workerCalls ->
                workerCalls.stream().limit(Math.max(0, workerCalls.size() - lookahead - 1)))
        .filter(call -> !hasCompletion(call))
        .map(call -> "the history lacks the acknowledged completion of " + call)
        .toList();
  }

  /** P1: a process that took part in the final sweep outlived its workload, and drops nothing. */
  List<String> findDroppedCompletions() {
    Map<String, Long> sweepStartsByProcess =
        streamSweepCalls()
            .collect(Collectors.toMap(ClientCall::processId, ClientCall::startNanos, Math::min));
    return calls.stream()
        .filter(
            call ->
                call.startNanos()
                    < sweepStartsByProcess.getOrDefault(call.processId(), Long.MIN_VALUE))
        .filter(call -> !hasCompletion(call))
        .map(call -> "a surviving process dropped the completion of " + call)
        .toList();
  }

  /** P2: each entry is the only completion of a call, with its results, or else indeterminate. */
  List<String> findWrongCompletions() {
    return entries.stream()
        .filter(
            entry -> entry.callId() == null ? !entry.outcome().equals("info") : !matchesCall(entry))
        .map(entry -> entry + " is not the completion of " + callsById.get(entry.callId()))
        .toList();
  }

  /** P2: the ranks of a process follow the calls of one worker, up to an indeterminate one. */
  List<String> findFalseProcessOrder() {
    List<String> violations = new ArrayList<>();
    Map<Long, ClientCall> lastCallsByProcess = new HashMap<>();
    for (HistoryEntry entry : streamMatchedEntries().toList()) {
      ClientCall call = getCall(entry);
      ClientCall previous = lastCallsByProcess.put(entry.process(), call);
      if (previous != null
          && (!previous.formatWorkerId().equals(call.formatWorkerId())
              || previous.endNanos() > call.startNanos()
              || "info".equals(previous.outcome()))) {
        violations.add("process " + entry.process() + " orders " + previous + " before " + call);
      }
    }
    return violations;
  }

  /**
   * P2: a worker keeps its process, and so its order, until a call is indeterminate or its sweep
   * moves to another node.
   */
  List<String> findLostProcessOrder() {
    List<String> violations = new ArrayList<>();
    for (List<ClientCall> workerCalls : groupCallsByWorker()) {
      HistoryEntry previous = null;
      for (ClientCall call : workerCalls) {
        HistoryEntry entry = entriesByCallId.get(call.formatId());
        if (previous != null
            && entry != null
            && !previous.outcome().equals("info")
            && !(previous.sweep() && entry.sweep() && !previous.node().equals(entry.node()))
            && previous.process() != entry.process()) {
          violations.add("one worker changes process between " + previous + " and " + entry);
        }
        previous = call.isCommitProbe() ? null : entry;
      }
    }
    return violations;
  }

  /**
   * P5: a proof quotes the history's processes, and ranks each in the history's order. {@link
   * MinimalityAudit} derives process edges from those fields, and P2 ties them to the workers.
   */
  List<String> findMisquotedProcessOrder(JsonNode proof) {
    Map<String, JsonNode> quotedById = new HashMap<>();
    proof.get("transactions").forEach(quoted -> quotedById.put(quoted.get("id").asText(), quoted));
    Map<Long, Long> lastRanksByProcess = new HashMap<>();
    List<String> violations = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      JsonNode quoted = quotedById.remove(entry.id());
      if (quoted != null) {
        long rank = quoted.get("rank").asLong();
        Long previousRank = lastRanksByProcess.put(entry.process(), rank);
        if (quoted.get("process").asLong() != entry.process()
            || (previousRank != null && previousRank >= rank)) {
          violations.add(quoted + " misquotes the process or the order of " + entry);
        }
      }
    }
    quotedById.keySet().forEach(id -> violations.add("the history has no transaction " + id));
    return violations;
  }

  /** P3: if the export puts a completion before an invocation, the machine's clock agrees. */
  List<String> findFalseRealTimeOrder() {
    NavigableMap<Integer, ClientCall> latestCallsByLine = indexLatestCallsByLine();
    List<String> violations = new ArrayList<>();
    for (HistoryEntry entry : streamMatchedEntries().toList()) {
      Map.Entry<Integer, ClientCall> predecessor =
          latestCallsByLine.lowerEntry(entry.invocationLine());
      if (predecessor != null && predecessor.getValue().endNanos() >= getCall(entry).startNanos()) {
        violations.add(predecessor.getValue() + " did not end before " + getCall(entry));
      }
    }
    return violations;
  }

  /**
   * Returns, in ascending order, the time from each call's latest asserted predecessor to its
   * start. Calls without a predecessor are omitted.
   */
  List<Duration> listRealTimeSeparations() {
    NavigableMap<Integer, ClientCall> latestCallsByLine = indexLatestCallsByLine();
    return streamMatchedEntries()
        .flatMap(
            entry ->
                Stream.ofNullable(latestCallsByLine.lowerEntry(entry.invocationLine()))
                    .map(
                        predecessor ->
                            Duration.ofNanos(
                                getCall(entry).startNanos() - predecessor.getValue().endNanos())))
        .sorted()
        .toList();
  }

  /** Durability: the final sweep reads every key that had a committed append before it began. */
  List<String> findUnsweptKeys() {
    long sweepStartNanos =
        streamSweepCalls().mapToLong(ClientCall::startNanos).min().orElse(Long.MAX_VALUE);
    Set<Long> sweptKeys =
        streamSweepCalls()
            .filter(ClientCall::hasCommitted)
            .flatMap(call -> call.operations().stream())
            .map(Operation::key)
            .collect(Collectors.toSet());
    return calls.stream()
        .filter(call -> call.hasCommitted() && call.endNanos() < sweepStartNanos)
        .flatMap(call -> call.operations().stream())
        .filter(operation -> operation.append() && !sweptKeys.contains(operation.key()))
        .map(operation -> "the final sweep did not read key " + operation.key())
        .distinct()
        .toList();
  }

  Stream<ClientCall> streamSweepCalls() {
    return streamMatchedEntries().filter(HistoryEntry::sweep).map(this::getCall);
  }

  /** Returns the calls, without an outcome where the history has no completion. */
  List<ClientCall> listRecordedCalls() {
    return calls.stream()
        .map(
            call ->
                hasCompletion(call)
                    ? call
                    : new ClientCall(
                        call.processId(),
                        call.workerId(),
                        call.startNanos(),
                        Long.MAX_VALUE,
                        null,
                        call.operations()))
        .toList();
  }

  Map<String, ClientCall> getCallsById() {
    return callsById;
  }

  /** Maps each completion line to the call that ended last among the completions up to it. */
  private NavigableMap<Integer, ClientCall> indexLatestCallsByLine() {
    TreeMap<Integer, ClientCall> callsByLine = new TreeMap<>();
    streamMatchedEntries()
        .forEach(entry -> callsByLine.put(entry.completionLine(), getCall(entry)));
    ClientCall latest = null;
    for (Map.Entry<Integer, ClientCall> line : callsByLine.entrySet()) {
      if (latest == null || line.getValue().endNanos() > latest.endNanos()) {
        latest = line.getValue();
      }
      line.setValue(latest);
    }
    return callsByLine;
  }

  private boolean matchesCall(HistoryEntry entry) {
    ClientCall call = getCall(entry);
    return entry.equals(entriesByCallId.get(entry.callId()))
        && entry.outcome().equals(call.outcome())
        && entry.operations().equals(call.listReportedOperations());
  }

  private Collection<List<ClientCall>> groupCallsByWorker() {
    return calls.stream().collect(Collectors.groupingBy(ClientCall::formatWorkerId)).values();
  }

  private Stream<HistoryEntry> streamMatchedEntries() {
    return entries.stream().filter(entry -> callsById.containsKey(entry.callId()));
  }

  private ClientCall getCall(HistoryEntry entry) {
    return callsById.get(entry.callId());
  }

  private boolean hasCompletion(ClientCall call) {
    return entriesByCallId.containsKey(call.formatId());
  }
}
