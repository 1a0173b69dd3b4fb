package io.isoproof.proof.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isoproof.history.InMemoryHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Operation;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ReadReference;
import io.isoproof.proof.TestHistories;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MinimalityRuleTest {
  private static final int TRANSACTION_COUNT = 6;
  private static final int KEY_COUNT = 5;

  @Test
  void agreesWithAnEnumerationOfAllCycles() {
    Random random = new Random(1);
    Set<AnomalyType> acceptedTypes = EnumSet.noneOf(AnomalyType.class);
    Set<AnomalyType> rejectedTypes = EnumSet.noneOf(AnomalyType.class);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String history = generateHistory(random).replace(" r", iteration < 10_000 ? " r" : " q");
      List<Edge> edges = listEdges(history);
      List<Claim.Cycle> cycles =
          edges.stream().flatMap(edge -> extendPath(List.of(edge), edges)).toList();
      for (Claim.Cycle cycle : cycles) {
        Throwable rejection =
            catchThrowable(
                () -> ProofVerifier.verifyProof(TestHistories.createProof(history, cycle)));
        if (cycles.stream().anyMatch(other -> isSmaller(other, cycle))) {
          assertThat(rejection)
              .as("%s in %s", cycle, history)
              .hasMessageStartingWith("not minimal");
          rejectedTypes.add(cycle.classifyAnomaly());
        } else {
          assertThat(rejection).as("%s in %s", cycle, history).isNull();
          acceptedTypes.add(cycle.classifyAnomaly());
        }
      }
    }
    assertThat(acceptedTypes).hasSize(24).isEqualTo(rejectedTypes);
  }

  /** Generates reads that are prefixes of one order, in which element N is transaction N's. */
  private static String generateHistory(Random random) {
    List<String> orders =
        Stream.generate(
                () ->
                    random
                        .ints(0, TRANSACTION_COUNT)
                        .distinct()
                        .limit(TRANSACTION_COUNT)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining()))
            .limit(KEY_COUNT)
            .toList();
    List<String> transactions = new ArrayList<>();
    for (int rank = 0; rank < TRANSACTION_COUNT; rank++) {
      StringBuilder text =
          new StringBuilder("p" + random.nextInt(10) + " t" + random.nextInt(rank / 2 + 1) + rank);
      for (int key : random.ints(0, KEY_COUNT).distinct().limit(2).toArray()) {
        text.append(
            random.nextBoolean()
                ? " a" + key + rank
                : " r" + key + orders.get(key).substring(0, random.nextInt(TRANSACTION_COUNT + 1)));
      }
      transactions.add(text.toString());
    }
    return String.join("; ", transactions);
  }

  private static List<Edge> listEdges(String notation) {
    InMemoryHistory history = new InMemoryHistory(TestHistories.parseTransactions(notation));
    List<ProofTransaction> transactions =
        LongStream.range(0, TRANSACTION_COUNT)
            .mapToObj(rank -> ProofTransaction.readFrom(history, rank))
            .toList();
    Map<ReadReference, Operation.Read> reads = new HashMap<>();
    for (ProofTransaction transaction : transactions) {
      for (int index = 0; index < transaction.operations().size(); index++) {
        if (transaction.operations().get(index) instanceof Operation.Read read) {
          reads.put(new ReadReference(transaction.rank(), index), read);
        }
      }
    }
    List<Edge> edges = new ArrayList<>();
    for (ProofTransaction from : transactions) {
      for (ProofTransaction to : transactions) {
        reads.forEach((reference, read) -> addDataEdges(edges, from, to, reference, read));
        if (from.process().equals(to.process()) && from.rank() < to.rank()) {
          edges.add(new Edge.ProcessOrder(from.rank(), to.rank()));
        }
        if (from.timing().endStamp() < to.timing().startStamp()) {
          edges.add(new Edge.RealtimeOrder(from.rank(), to.rank()));
        }
      }
    }
    edges.removeIf(edge -> edge.from() == edge.to());
    return edges;
  }

  private static void addDataEdges(
      List<Edge> edges,
      ProofTransaction from,
      ProofTransaction to,
      ReadReference reference,
      Operation.Read read) {
    String key = read.key();
    for (String element : from.listAppends(key)) {
      if (reference.transaction() == to.rank() && read.elements().contains(element)) {
        edges.add(new Edge.WriteRead(from.rank(), to.rank(), key, element, reference.operation()));
      }
    }
    for (String element : to.listAppends(key)) {
      boolean isMissed =
          reference.transaction() == from.rank() && !read.elements().contains(element);
      if (isMissed) {
        edges.add(
            read.hasMissingRow()
                ? new Edge.PredicateReadWrite(
                    from.rank(), to.rank(), key, element, reference.operation())
                : new Edge.ReadWrite(from.rank(), to.rank(), key, element, reference.operation()));
      }
      for (String fromElement : from.listAppends(key)) {
        if (isMissed) {
          edges.add(
              read.hasMissingRow()
                  ? new Edge.PredicateSnapshotWriteWrite(
                      from.rank(), to.rank(), key, fromElement, element, reference.operation())
                  : new Edge.SnapshotWriteWrite(
                      from.rank(), to.rank(), key, fromElement, element, reference.operation()));
        }
        if (read.elements().stream()
            .takeWhile(each -> !each.equals(element))
            .anyMatch(fromElement::equals)) {
          edges.add(
              new Edge.WriteWrite(from.rank(), to.rank(), key, fromElement, element, reference));
        }
      }
    }
  }

  /** Returns the simple cycles that start with {@code path} and whose lowest rank is its first. */
  private static Stream<Claim.Cycle> extendPath(List<Edge> path, List<Edge> edges) {
    long root = path.getFirst().from();
    long end = path.getLast().to();
    if (end == root) {
      return Stream.of(new Claim.Cycle(path));
    }
    if (end < root || hasTransaction(path, end)) {
      return Stream.empty();
    }
    return edges.stream()
        .filter(edge -> edge.from() == end)
        .flatMap(edge -> extendPath(Stream.concat(path.stream(), Stream.of(edge)).toList(), edges));
  }

  private static boolean isSmaller(Claim.Cycle candidate, Claim.Cycle cycle) {
    return candidate.edges().size() < cycle.edges().size()
        && candidate.edges().stream()
            .allMatch(
                edge ->
                    hasTransaction(cycle.edges(), edge.from()) && hasWitness(cycle.edges(), edge))
        && (cycle.classifyAnomaly().hasPredicateEdges()
            || !candidate.classifyAnomaly().hasPredicateEdges())
        && cycle
            .classifyAnomaly()
            .getCycleClass()
            .includes(candidate.classifyAnomaly().getCycleClass())
        && cycle
            .classifyAnomaly()
            .getOrderScope()
            .includes(candidate.classifyAnomaly().getOrderScope());
  }

  private static boolean hasTransaction(List<Edge> edges, long rank) {
    return edges.stream().anyMatch(edge -> edge.from() == rank);
  }

  private static boolean hasWitness(List<Edge> edges, Edge candidate) {
    return !(candidate instanceof Edge.WriteWrite needed)
        || hasTransaction(edges, needed.witness().transaction())
        || edges.stream()
            .anyMatch(
                edge ->
                    edge instanceof Edge.WriteWrite cited
                        && cited.witness().equals(needed.witness()));
  }
}
