package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies the section "Minimality" of docs/proof-format.md to a run's proof by enumerating simple
 * cycles, with no code of the checker or the verifier. Not modified after construction.
 */
final class MinimalityAudit {
  private record Edge(String kind, long from, long to) {}

  /** In order of decreasing severity. */
  private enum CycleClass {
    G0,
    G1C,
    G_SINGLE,
    G_NONADJACENT,
    G2
  }

  private final JsonNode proof;
  private final boolean hasPredicateEdge;
  private final Map<Long, QuotedTransaction> transactionsByRank = new HashMap<>();
  private final List<Edge> claimedEdges = new ArrayList<>();
  private final Set<Edge> derivedEdges = new LinkedHashSet<>();

  MinimalityAudit(JsonNode proof) {
    this.proof = proof;
    for (JsonNode fields : proof.get("transactions")) {
      QuotedTransaction transaction = QuotedTransaction.parseTransaction(fields);
      transactionsByRank.put(transaction.rank(), transaction);
    }
    for (JsonNode edge : proof.at("/claim/edges")) {
      // A predicate edge has the class of the item edge whose name lacks the final p.
      String kind = edge.get("kind").asText().replaceFirst("p$", "");
      claimedEdges.add(new Edge(kind, edge.get("from").asLong(), edge.get("to").asLong()));
    }
    hasPredicateEdge =
        proof
            .at("/claim/edges")
            .valueStream()
            .anyMatch(edge -> edge.get("kind").asText().endsWith("p"));
    deriveEdges();
  }

  /** Returns each cycle with fewer edges than the claim, and of its class or a more severe one. */
  List<String> findShorterCycles() {
    return derivedEdges.stream()
        .filter(edge -> edge.from() < edge.to())
        .flatMap(edge -> streamShorterCycles(List.of(edge)))
        .filter(cycle -> classifyCycle(cycle).compareTo(classifyCycle(claimedEdges)) <= 0)
        .map(cycle -> cycle + " is shorter than " + claimedEdges)
        .toList();
  }

  /** Returns the simple cycles that begin with {@code path}, whose first rank is their lowest. */
  private Stream<List<Edge>> streamShorterCycles(List<Edge> path) {
    long start = path.getFirst().from();
    if (path.size() >= claimedEdges.size()) {
      return Stream.empty();
    }
    if (path.getLast().to() == start) {
      return Stream.of(path);
    }
    return derivedEdges.stream()
        .filter(edge -> edge.from() == path.getLast().to() && edge.to() >= start)
        .filter(edge -> path.stream().noneMatch(earlier -> earlier.to() == edge.to()))
        .flatMap(
            edge -> streamShorterCycles(Stream.concat(path.stream(), Stream.of(edge)).toList()));
  }

  private void deriveEdges() {
    List<QuotedTransaction> cycle =
        claimedEdges.stream().map(edge -> transactionsByRank.get(edge.from())).toList();
    List<Operation> reads = collectOrderedReads(cycle);
    for (QuotedTransaction from : cycle) {
      for (QuotedTransaction to : cycle) {
        if (from.rank() != to.rank()) {
          reads.forEach(read -> deriveDependencies(from, to, read));
          deriveOrderEdges(from, to);
        }
      }
    }
  }

  private List<Operation> collectOrderedReads(List<QuotedTransaction> cycle) {
    Stream<Operation> referencedReads =
        Stream.concat(
                proof.at("/claim/edges").findValues("witness").stream(),
                proof.at("/claim/conflictingReads").valueStream())
            .map(this::resolveRead);
    return Stream.concat(
            cycle.stream().flatMap(transaction -> transaction.listReads().stream()),
            referencedReads)
        .collect(Collectors.groupingBy(Operation::key))
        .values()
        .stream()
        .filter(MinimalityAudit::hasSingleOrder)
        .flatMap(List::stream)
        .toList();
  }

  private Operation resolveRead(JsonNode reference) {
    QuotedTransaction reader = transactionsByRank.get(reference.get("transaction").asLong());
    return reader.operations().get(reference.get("operation").asInt());
  }

  private static boolean hasSingleOrder(List<Operation> reads) {
    List<List<Long>> lists = reads.stream().map(Operation::values).toList();
    List<Long> longest = Collections.max(lists, Comparator.comparingInt(List::size));
    return Set.copyOf(longest).size() == longest.size()
        && lists.stream().allMatch(list -> longest.subList(0, list.size()).equals(list));
  }

  private void deriveDependencies(QuotedTransaction from, QuotedTransaction to, Operation read) {
    List<Long> elements = read.values();
    List<Long> fromElements = from.listAppendedElements(read.key());
    List<Long> toElements = to.listAppendedElements(read.key());
    List<Long> prefix =
        elements.stream().takeWhile(element -> !fromElements.contains(element)).toList();
    boolean observesFrom = prefix.size() < elements.size();
    boolean antiDependency =
        from.listReads().contains(read)
            && !elements.containsAll(toElements)
            && (hasPredicateEdge || !read.isMissingRow());
    addEdgeIf(observesFrom && !prefix.containsAll(toElements), "ww", from, to);
    addEdgeIf(observesFrom && to.listReads().contains(read), "wr", from, to);
    addEdgeIf(antiDependency, "rw", from, to);
    addEdgeIf(antiDependency && !fromElements.isEmpty(), "snapshot-ww", from, to);
  }

  private void deriveOrderEdges(QuotedTransaction from, QuotedTransaction to) {
    if (proof.get("type").asText().matches(".*-(process|realtime)")) {
      addEdgeIf(
          from.ok() && from.process() == to.process() && from.rank() < to.rank(),
          "process",
          from,
          to);
    }
    for (JsonNode witness : proof.get("clockWitnesses")) {
      addEdgeIf(
          from.hasEndedBefore(to, witness.requiredAt("/evidence/samples")), "realtime", from, to);
    }
  }

  private void addEdgeIf(boolean holds, String kind, QuotedTransaction from, QuotedTransaction to) {
    if (holds) {
      derivedEdges.add(new Edge(kind, from.rank(), to.rank()));
    }
  }

  private static CycleClass classifyCycle(List<Edge> cycle) {
    List<String> kinds = cycle.stream().map(Edge::kind).toList();
    int antiDependencyCount = Collections.frequency(kinds, "rw");
    if (antiDependencyCount > 1) {
      boolean adjacent =
          IntStream.range(0, kinds.size())
              .anyMatch(
                  index ->
                      kinds.get(index).equals("rw")
                          && kinds.get((index + 1) % kinds.size()).equals("rw"));
      return adjacent ? CycleClass.G2 : CycleClass.G_NONADJACENT;
    }
    if (antiDependencyCount == 1 || kinds.contains("snapshot-ww")) {
      return CycleClass.G_SINGLE;
    }
    return kinds.contains("wr") ? CycleClass.G1C : CycleClass.G0;
  }
}
