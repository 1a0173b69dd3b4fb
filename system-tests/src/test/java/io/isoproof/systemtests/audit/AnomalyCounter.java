package io.isoproof.systemtests.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the anomalies in one cluster's calls that need no cycle search, in the units of
 * results.json, with no code of the checker. Immutable.
 */
final class AnomalyCounter {
  /** Not a type of results.json: a cycle of a real-time edge and an anti-dependency. */
  static final String STALE_READ = "stale-read";

  private final List<ClientCall> calls;
  private final Set<ClientCall> sweepCalls;
  private final List<ClientCall> committedCalls;

  AnomalyCounter(List<ClientCall> calls, List<ClientCall> sweepCalls) {
    this.calls = calls;
    this.sweepCalls = Set.copyOf(sweepCalls);
    committedCalls = calls.stream().filter(ClientCall::hasCommitted).toList();
  }

  /** Returns the positive counts by type. */
  Map<String, Long> countAnomalies() {
    Map<String, Long> counts = new TreeMap<>();
    counts.put("lost-write", countLostWrites());
    counts.put("G1a", countAbortedAppendsRead());
    counts.put("incompatible-order", countKeysWithoutOrder());
    counts.put("lost-update", countLostUpdates());
    counts.put(
        "internal", committedCalls.stream().mapToLong(AnomalyCounter::countInternalReads).sum());
    counts.put(STALE_READ, countStaleReads());
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** An indeterminate call has committed if any of its appends was read. */
  private long countLostWrites() {
    Set<Operation> readAppends = collectReadAppends(committedCalls);
    Set<Operation> sweptAppends = collectReadAppends(sweepCalls);
    return calls.stream()
        .filter(call -> !"fail".equals(call.outcome()))
        .filter(call -> call.hasCommitted() || streamAppends(call).anyMatch(readAppends::contains))
        .filter(call -> !sweepCalls.contains(call))
        .flatMap(AnomalyCounter::streamAppends)
        .filter(append -> !sweptAppends.contains(append))
        .count();
  }

  private long countAbortedAppendsRead() {
    return calls.stream()
        .filter(call -> "fail".equals(call.outcome()))
        .flatMap(AnomalyCounter::streamAppends)
        .filter(collectReadAppends(committedCalls)::contains)
        .count();
  }

  private long countKeysWithoutOrder() {
    return committedCalls.stream()
        .flatMap(AnomalyCounter::streamReads)
        .collect(
            Collectors.groupingBy(
                Operation::key, Collectors.mapping(Operation::values, Collectors.toSet())))
        .values()
        .stream()
        .filter(
            lists -> {
              List<Long> longest = Collections.max(lists, Comparator.comparingInt(List::size));
              return !lists.stream().allMatch(list -> longest.subList(0, list.size()).equals(list));
            })
        .count();
  }

  private long countLostUpdates() {
    Map<Operation, Long> updateCountsByVersion = new HashMap<>();
    for (ClientCall call : committedCalls) {
      Set<Long> appendedKeys = new HashSet<>();
      Set<Operation> versions = new HashSet<>();
      for (Operation operation : call.operations()) {
        if (operation.append()) {
          appendedKeys.add(operation.key());
        } else if (!appendedKeys.contains(operation.key()) && !operation.isMissingRow()) {
          versions.add(operation.withQuery(null));
        }
      }
      versions.stream()
          .filter(version -> appendedKeys.contains(version.key()))
          .forEach(version -> updateCountsByVersion.merge(version, 1L, Long::sum));
    }
    return updateCountsByVersion.values().stream().mapToLong(count -> count - 1).sum();
  }

  private static long countInternalReads(ClientCall call) {
    Map<Long, List<Long>> expectedSuffixes = new HashMap<>();
    Set<Long> readKeys = new HashSet<>();
    long count = 0;
    for (Operation operation : call.operations()) {
      List<Long> suffix = expectedSuffixes.computeIfAbsent(operation.key(), _ -> new ArrayList<>());
      List<Long> values = operation.values();
      if (!operation.append()) {
        int start = readKeys.add(operation.key()) ? Math.max(0, values.size() - suffix.size()) : 0;
        count += values.subList(start, values.size()).equals(suffix) ? 0 : 1;
        suffix.clear();
      }
      suffix.addAll(values);
    }
    return count;
  }

  /** Counts the workload's reads that lack an append which had ended before their call started. */
  private long countStaleReads() {
    Map<Long, Map<Long, Long>> endNanosByKeyAndValue = new HashMap<>();
    for (ClientCall call : committedCalls) {
      streamAppends(call)
          .forEach(
              append ->
                  endNanosByKeyAndValue
                      .computeIfAbsent(append.key(), _ -> new HashMap<>())
                      .put(append.values().getFirst(), call.endNanos()));
    }
    long count = 0;
    for (ClientCall call : committedCalls) {
      if (!sweepCalls.contains(call)) {
        count +=
            streamReads(call)
                .filter(
                    read ->
                        endNanosByKeyAndValue.getOrDefault(read.key(), Map.of()).entrySet().stream()
                            .anyMatch(
                                append ->
                                    append.getValue() < call.startNanos()
                                        && !read.values().contains(append.getKey())))
                .count();
      }
    }
    return count;
  }

  private static Set<Operation> collectReadAppends(Collection<ClientCall> calls) {
    return calls.stream()
        .filter(ClientCall::hasCommitted)
        .flatMap(AnomalyCounter::streamReads)
        .flatMap(
            read -> read.values().stream().map(value -> Operation.createAppend(read.key(), value)))
        .collect(Collectors.toSet());
  }

  private static Stream<Operation> streamAppends(ClientCall call) {
    return call.operations().stream().filter(Operation::append);
  }

  private static Stream<Operation> streamReads(ClientCall call) {
    return call.operations().stream().filter(operation -> !operation.append());
  }
}
