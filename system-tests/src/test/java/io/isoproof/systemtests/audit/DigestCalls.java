package io.isoproof.systemtests.audit;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Pairs each digest, which an export shows as one sweep transaction without a call ID, with the
 * consecutive calls of one worker that returned exactly its lists. Those become one call, to which
 * every check of {@link HistoryAudit} applies. Not modified after construction.
 */
final class DigestCalls {
  private final Map<String, ClientCall> callsById = new HashMap<>();
  private final Map<String, List<ClientCall>> callsByWorker;
  private final Set<String> pairedIds = new HashSet<>();
  private final Map<Long, String> workersByProcess = new HashMap<>();
  private final Map<String, String> processIdsByStream = new HashMap<>();
  private final List<HistoryEntry> entries;

  /** Takes {@code calls} in start order and {@code entries} in rank order. */
  DigestCalls(List<ClientCall> calls, List<HistoryEntry> entries) {
    calls.forEach(call -> callsById.put(call.formatId(), call));
    callsByWorker = calls.stream().collect(groupingBy(ClientCall::formatWorkerId));
    for (HistoryEntry entry : entries) {
      ClientCall call = callsById.get(entry.callId());
      if (call != null) {
        pairedIds.add(entry.callId());
        workersByProcess.put(entry.process(), call.formatWorkerId());
        processIdsByStream.put(parseStream(entry), call.processId());
      }
    }
    this.entries = entries.stream().map(this::pairDigest).toList();
    removeHeldCalls();
  }

  static boolean isDigest(HistoryEntry entry) {
    return entry.sweep() && entry.callId() == null && entry.outcome().equals("ok");
  }

  List<ClientCall> listCalls() {
    return callsById.values().stream()
        .sorted(Comparator.comparingLong(ClientCall::startNanos))
        .toList();
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  private HistoryEntry pairDigest(HistoryEntry entry) {
    if (!isDigest(entry) || entry.operations().isEmpty()) {
      return entry;
    }
    String knownWorker = workersByProcess.get(entry.process());
    for (String worker : knownWorker == null ? callsByWorker.keySet() : Set.of(knownWorker)) {
      List<ClientCall> calls = callsByWorker.get(worker);
      // The readers of different nodes return equal lists.
      String processId = calls.getFirst().processId();
      if (!processIdsByStream.getOrDefault(parseStream(entry), processId).equals(processId)) {
        continue;
      }
      for (int start = 0; start < calls.size(); start++) {
        int length = matchPrefix(calls.subList(start, calls.size()), entry.operations());
        if (length > 0) {
          workersByProcess.put(entry.process(), worker);
          return mergeCalls(calls.subList(start, start + length), entry);
        }
      }
    }
    return entry;
  }

  /** Returns the length of the unpaired prefix of {@code calls} that has {@code reads}, or 0. */
  private int matchPrefix(List<ClientCall> calls, List<Operation> reads) {
    int readCount = 0;
    for (int index = 0; index < calls.size(); index++) {
      ClientCall call = calls.get(index);
      int end = readCount + call.operations().size();
      if (end > reads.size()
          || !call.operations().equals(reads.subList(readCount, end))
          || !call.hasCommitted()
          || !isUnpairedRead(call)) {
        break;
      }
      if (end == reads.size()) {
        return index + 1;
      }
      readCount = end;
    }
    return 0;
  }

  private HistoryEntry mergeCalls(List<ClientCall> calls, HistoryEntry digest) {
    for (ClientCall call : calls) {
      callsById.remove(call.formatId());
      pairedIds.add(call.formatId());
    }
    ClientCall first = calls.getFirst();
    callsById.put(
        first.formatId(),
        new ClientCall(
            first.processId(),
            first.workerId(),
            first.startNanos(),
            calls.getLast().endNanos(),
            "ok",
            calls.stream().flatMap(call -> call.operations().stream()).toList()));
    return new HistoryEntry(
        digest.id(),
        first.formatId(),
        digest.process(),
        digest.outcome(),
        true,
        digest.node(),
        digest.operations(),
        digest.invocationLine(),
        digest.completionLine());
  }

  /**
   * A range whose process died is an open sweep invocation without micro-operations. Each one
   * stands for the last reads of one worker, if they began in the sweep and have no invocation.
   */
  private void removeHeldCalls() {
    List<List<Operation>> openInvocations =
        entries.stream()
            .filter(entry -> entry.sweep() && entry.callId() == null && !isDigest(entry))
            .map(HistoryEntry::operations)
            .toList();
    long sweepStartNanos =
        entries.stream()
            .filter(entry -> entry.sweep() && callsById.containsKey(entry.callId()))
            .mapToLong(entry -> callsById.get(entry.callId()).startNanos())
            .min()
            .orElse(Long.MAX_VALUE);
    long openRangeCount = openInvocations.stream().filter(List::isEmpty).count();
    for (List<ClientCall> calls : callsByWorker.values()) {
      List<ClientCall> held = new ArrayList<>();
      calls.reversed().stream()
          .takeWhile(call -> call.startNanos() > sweepStartNanos && isUnpairedRead(call))
          .takeWhile(call -> !openInvocations.contains(Operation.removeResults(call.operations())))
          .forEach(held::add);
      if (!held.isEmpty() && openRangeCount-- > 0) {
        held.forEach(call -> callsById.remove(call.formatId()));
      }
    }
  }

  private static String parseStream(HistoryEntry entry) {
    return entry.id().split(":", -1)[0];
  }

  private boolean isUnpairedRead(ClientCall call) {
    return !pairedIds.contains(call.formatId())
        && call.operations().stream().noneMatch(Operation::append);
  }
}
