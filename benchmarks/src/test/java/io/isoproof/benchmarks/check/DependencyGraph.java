package io.isoproof.benchmarks.check;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.RecordedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The ww, wr and rw edges of a generated history, in the version order that its final sweep read.
 */
final class DependencyGraph {
  private final Map<Integer, List<Integer>> successors = new HashMap<>();
  private final Map<Integer, List<Integer>> predecessors = new HashMap<>();

  DependencyGraph(List<RecordedTransaction> transactions) {
    Map<Long, List<Integer>> writersByKey = listWriters(transactions);
    for (List<Integer> writers : writersByKey.values()) {
      for (int index = 1; index < writers.size(); index++) {
        addEdge(writers.get(index - 1), writers.get(index));
      }
    }
    for (int rank = 0; rank < transactions.size(); rank++) {
      for (MicroOperation operation : transactions.get(rank).microOperations()) {
        if (operation instanceof Read(long key, List<Long> values, _) && values != null) {
          addReadEdges(rank, writersByKey.get(key), values.size());
        }
      }
    }
  }

  /** Returns the size of the strongly connected component of {@code rank}. */
  int countComponent(int rank) {
    Set<Integer> component = findReachable(rank, successors);
    component.retainAll(findReachable(rank, predecessors));
    return component.size();
  }

  private static Map<Long, List<Integer>> listWriters(List<RecordedTransaction> transactions) {
    Map<Append, Integer> ranks = new HashMap<>();
    Map<Long, List<Integer>> writersByKey = new HashMap<>();
    for (int rank = 0; rank < transactions.size(); rank++) {
      for (MicroOperation operation : transactions.get(rank).microOperations()) {
        if (operation instanceof Append append) {
          ranks.put(append, rank);
        } else if (transactions.get(rank).sweep()
            && operation instanceof Read(long key, List<Long> values, _)) {
          writersByKey.put(
              key, values.stream().map(value -> ranks.get(new Append(key, value))).toList());
        }
      }
    }
    return writersByKey;
  }

  private void addReadEdges(int reader, List<Integer> writers, int length) {
    if (length > 0) {
      addEdge(writers.get(length - 1), reader);
    }
    if (length < writers.size()) {
      addEdge(reader, writers.get(length));
    }
  }

  private void addEdge(int from, int to) {
    successors.computeIfAbsent(from, _ -> new ArrayList<>()).add(to);
    predecessors.computeIfAbsent(to, _ -> new ArrayList<>()).add(from);
  }

  private static Set<Integer> findReachable(int root, Map<Integer, List<Integer>> edges) {
    Set<Integer> visited = new HashSet<>(List.of(root));
    Queue<Integer> queue = new ArrayDeque<>(visited);
    while (!queue.isEmpty()) {
      edges.getOrDefault(queue.remove(), List.of()).stream()
          .filter(visited::add)
          .forEach(queue::add);
    }
    return visited;
  }
}
