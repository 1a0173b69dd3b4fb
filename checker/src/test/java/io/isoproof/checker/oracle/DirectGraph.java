package io.isoproof.checker.oracle;

import static io.isoproof.checker.oracle.Oracle.streamAppends;
import static io.isoproof.checker.oracle.Oracle.streamReads;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The direct edges of a small history, by rank, and every simple cycle of them. */
final class DirectGraph {
  private static final List<String> KINDS =
      List.of("wr", "ww", "process", "realtime", "snapshot-ww", "snapshot-wwp", "rw", "rwp");

  /** {@code edgeKinds} has the kind of the edge from each of {@code ranks} to the next. */
  record Cycle(AnomalyType type, List<Integer> ranks, List<String> edgeKinds) {
    /** Returns the rank at which the cycle is counted. */
    int selectWriter() {
      IntStream.Builder missedWriters = IntStream.builder();
      IntStream.Builder writers = IntStream.builder();
      for (int index = 0; index < ranks.size(); index++) {
        if (edgeKinds.get(index).startsWith("rw")) {
          missedWriters.add(ranks.get((index + 1) % ranks.size()));
        } else if (edgeKinds.get(index).contains("w")) {
          writers.add(ranks.get(index));
        }
      }
      return missedWriters.build().min().orElse(writers.build().min().orElse(ranks.getFirst()));
    }
  }

  private record Edge(int source, int target, String kind) {}

  private final List<RecordedTransaction> history;
  private final CountOracle oracle;
  private final Set<Edge> edges = new HashSet<>();

  DirectGraph(List<RecordedTransaction> history) {
    this.history = history;
    oracle = new CountOracle(history, /* permitsDirtyReads= */ false);
    history.stream()
        .flatMap(each -> each.microOperations().stream())
        .map(MicroOperation::key)
        .distinct()
        .forEach(this::addKeyEdges);
    for (int target = 0; target < history.size(); target++) {
      addOrderEdges(target);
    }
  }

  /** Returns each cycle that one of {@code types} allows, with the first such type. */
  List<Cycle> listCycles(Set<AnomalyType> types) {
    return IntStream.range(0, history.size())
        .boxed()
        .flatMap(first -> streamClosedPaths(List.of(first)))
        .flatMap(
            ranks ->
                types.stream()
                    .filter(AnomalyType::isCycle)
                    .sorted()
                    .flatMap(type -> matchType(type, ranks).stream())
                    .limit(1))
        .toList();
  }

  private Stream<List<Integer>> streamClosedPaths(List<Integer> path) {
    return IntStream.range(path.getFirst(), history.size())
        .filter(next -> streamKinds(path.getLast(), next).findAny().isPresent())
        .filter(next -> next == path.getFirst() || !path.contains(next))
        .boxed()
        .flatMap(
            next ->
                next.equals(path.getFirst())
                    ? Stream.of(path)
                    : streamClosedPaths(Stream.concat(path.stream(), Stream.of(next)).toList()));
  }

  Stream<String> streamKinds(int source, int target) {
    return KINDS.stream()
        .filter(kind -> source != target && edges.contains(new Edge(source, target, kind)));
  }

  private Optional<Cycle> matchType(AnomalyType type, List<Integer> ranks) {
    List<String> kinds = new ArrayList<>();
    for (int index = 0; index < ranks.size(); index++) {
      streamKinds(ranks.get(index), ranks.get((index + 1) % ranks.size()))
          .filter(kind -> allowsKind(type, kind))
          .findFirst()
          .ifPresent(kinds::add);
    }
    List<String> itemKinds = kinds.stream().map(kind -> kind.replace("rwp", "rw")).toList();
    boolean matchesClass =
        switch (type.getCycleClass()) {
          case G0 -> ranks.stream().allMatch(rank -> history.get(rank).outcome() == Outcome.OK);
          case G_SINGLE -> Collections.frequency(itemKinds, "rw") <= 1;
          case G_NONADJACENT -> !(String.join(" ", itemKinds) + " ").repeat(2).contains("rw rw");
          case G1C, G2 -> true;
        };
    return matchesClass && kinds.size() == ranks.size()
        ? Optional.of(new Cycle(type, ranks, kinds))
        : Optional.empty();
  }

  private static boolean allowsKind(AnomalyType type, String kind) {
    return switch (kind) {
      case "ww" -> true;
      case "wr" -> type.getCycleClass().includes(CycleClass.G1C);
      case "rwp", "snapshot-wwp" -> type.hasPredicateEdges();
      case "process" -> type.getOrderScope().includes(OrderScope.PROCESS);
      case "realtime" -> type.getOrderScope() == OrderScope.REALTIME;
      default -> type.getCycleClass().includes(CycleClass.G_SINGLE);
    };
  }

  private void addOrderEdges(int target) {
    RecordedTransaction later = history.get(target);
    int previous = -1;
    for (int source = 0; source < history.size(); source++) {
      RecordedTransaction earlier = history.get(source);
      if (earlier.outcome() == Outcome.OK && later.outcome() != Outcome.FAIL) {
        if (Oracle.endsBefore(earlier, later)) {
          edges.add(new Edge(source, target, "realtime"));
        }
        previous = source < target && earlier.process() == later.process() ? source : previous;
      }
    }
    edges.add(new Edge(previous, target, "process"));
  }

  private void addKeyEdges(long key) {
    List<Read> reads =
        history.stream().flatMap(Oracle::streamReads).filter(read -> read.key() == key).toList();
    Read longest =
        reads.stream()
            .max(Comparator.comparingInt(read -> read.values().size()))
            .orElse(new Read(key, List.of()));
    List<Long> order = longest.values();
    if (Set.copyOf(order).size() < order.size()
        || reads.stream().anyMatch(read -> CountOracle.conflicts(read, longest))) {
      return;
    }
    List<Integer> writers = listWriters(key, order);
    for (int index = 1; index < writers.size(); index++) {
      edges.add(new Edge(writers.get(index - 1), writers.get(index), "ww"));
    }
    List<Integer> lastReaders = new ArrayList<>();
    List<Integer> lastPredicateReaders = new ArrayList<>();
    for (int reader = 0; reader < history.size(); reader++) {
      for (Read read : streamReads(history.get(reader)).filter(reads::contains).toList()) {
        int seenCount = listWriters(key, read.values()).size();
        if (seenCount > 0) {
          edges.add(new Edge(writers.get(seenCount - 1), reader, "wr"));
        }
        if (seenCount < writers.size()) {
          edges.add(new Edge(reader, writers.get(seenCount), read.hasMissingRow() ? "rwp" : "rw"));
        } else {
          (read.hasMissingRow() ? lastPredicateReaders : lastReaders).add(reader);
        }
      }
    }
    List<Integer> unreadWriters =
        IntStream.range(0, history.size())
            .filter(rank -> oracle.hasCommitted(history.get(rank), _ -> true))
            .filter(
                rank ->
                    streamAppends(history.get(rank))
                        .anyMatch(append -> append.key() == key && !order.contains(append.value())))
            .boxed()
            .toList();
    int lastWriter = writers.isEmpty() ? -1 : writers.getLast();
    addUnreadEdges(unreadWriters, lastWriter, lastReaders, "");
    addUnreadEdges(unreadWriters, lastWriter, lastPredicateReaders, "p");
  }

  /** The first reader that also appends stands for all such readers. */
  private void addUnreadEdges(
      List<Integer> writers, int lastWriter, List<Integer> lastReaders, String kindSuffix) {
    int firstAppender = lastReaders.stream().filter(writers::contains).findFirst().orElse(-1);
    for (int writer : writers) {
      edges.add(new Edge(lastWriter, writer, "ww"));
      edges.add(new Edge(firstAppender, writer, "snapshot-ww" + kindSuffix));
      for (int reader : lastReaders) {
        edges.add(
            writers.contains(reader)
                ? new Edge(reader, firstAppender, "snapshot-ww" + kindSuffix)
                : new Edge(reader, writer, "rw" + kindSuffix));
      }
    }
  }

  private List<Integer> listWriters(long key, List<Long> values) {
    return values.stream()
        .flatMap(value -> oracle.findWriter(key, value).stream())
        .filter(writer -> writer.outcome() != Outcome.FAIL)
        .map(history::indexOf)
        .toList();
  }
}
