package io.isoproof.proof;

import io.isoproof.history.HistorySource;
import io.isoproof.history.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Turns a claim into a proof by copying transactions and clock evidence from a history. It caches
 * every transaction that it reads, so an instance should be short-lived. Any thread may use it.
 */
public final class ProofAssembler {
  private final HistorySource history;
  private final Map<Long, ProofTransaction> transactions = new ConcurrentHashMap<>();

  public ProofAssembler(HistorySource history) {
    this.history = history;
  }

  public ProofTransaction getTransaction(long rank) {
    return transactions.computeIfAbsent(rank, _ -> ProofTransaction.readFrom(history, rank));
  }

  /**
   * Returns the unverified proof of {@code claim}.
   *
   * @param commitWitnessFinder called with the rank of each indeterminate transaction that the
   *     claim requires to have committed
   */
  public Proof assembleProof(Claim claim, LongFunction<CommitWitness> commitWitnessFinder) {
    return assembleProof(claim, commitWitnessFinder, List.of());
  }

  /** As the other method. It prefers {@code knownWitnesses} to the history's clock evidence. */
  public Proof assembleProof(
      Claim claim,
      LongFunction<CommitWitness> commitWitnessFinder,
      List<ClockWitness> knownWitnesses) {
    List<Long> committedRanks = listCommittedRanks(claim);
    List<CommitWitness> commitWitnesses =
        committedRanks.stream()
            .filter(rank -> getTransaction(rank).outcome() == Outcome.INDETERMINATE)
            .map(commitWitnessFinder::apply)
            .toList();
    Set<Long> ranks = new LinkedHashSet<>(committedRanks);
    ranks.addAll(listOtherRanks(claim));
    commitWitnesses.forEach(witness -> ranks.add(witness.read().transaction()));
    List<ProofTransaction> quoted = ranks.stream().map(this::getTransaction).toList();
    return new Proof(
        claim.classifyAnomaly(Proof.assumesCommittedReads(quoted, commitWitnesses)),
        claim,
        quoted,
        commitWitnesses,
        findClockWitnesses(claim, commitWitnesses, knownWitnesses));
  }

  private static List<Long> listCommittedRanks(Claim claim) {
    return switch (claim) {
      case Claim.Cycle cycle -> cycle.edges().stream().map(Edge::from).toList();
      case Claim.LostWrite lostWrite -> List.of(lostWrite.writer());
      case Claim.ReorderedCommittedAppends reordered -> List.of(reordered.writer());
      case Claim.ConflictingAppends conflict ->
          Stream.of(conflict.writer(), conflict.otherWriter()).distinct().toList();
      default -> List.of();
    };
  }

  private static List<Long> listOtherRanks(Claim claim) {
    return switch (claim) {
      case Claim.Cycle(var edges, var conflictingReads) ->
          Stream.concat(
                  edges.stream()
                      .filter(Edge.WriteWrite.class::isInstance)
                      .map(edge -> ((Edge.WriteWrite) edge).witness()),
                  conflictingReads.stream())
              .map(ReadReference::transaction)
              .toList();
      case Claim.AbortedRead(var read, long writer, _) -> List.of(writer, read.transaction());
      case Claim.IntermediateRead(var read, long writer, _, _) ->
          List.of(writer, read.transaction());
      case Claim.ReorderedAppends(var read, long writer, _, _) ->
          List.of(writer, read.transaction());
      case Claim.DirtyUpdate(var read, long failedWriter, _, long writer, _) ->
          List.of(failedWriter, writer, read.transaction());
      case Claim.ReorderedCommittedAppends(var read, _, _, _) -> List.of(read.transaction());
      case Claim.Internal(var read) -> List.of(read.transaction());
      case Claim.MissedOwnAppend(var read, _) -> List.of(read.transaction());
      case Claim.FutureRead(var read, _) -> List.of(read.transaction());
      case Claim.DuplicateElements(var read, _) -> List.of(read.transaction());
      case Claim.GarbageRead(var read, _) -> List.of(read.transaction());
      case Claim.LostWrite(var read, _, _) -> List.of(read.transaction());
      case Claim.IncompatibleOrder(var read, var otherRead) ->
          List.of(read.transaction(), otherRead.transaction());
      case Claim.ConflictingAppends(var read, _, _, var otherRead, _, _) ->
          List.of(read.transaction(), otherRead.transaction());
      case Claim.LostUpdate(var read, var otherRead) ->
          List.of(read.transaction(), otherRead.transaction());
    };
  }

  private List<ClockWitness> findClockWitnesses(
      Claim claim, List<CommitWitness> commitWitnesses, List<ClockWitness> knownWitnesses) {
    List<ClockWitness> witnesses = new ArrayList<>();
    if (claim instanceof Claim.Cycle cycle) {
      for (Edge edge : cycle.edges()) {
        if (edge instanceof Edge.RealtimeOrder) {
          knownWitnesses.stream()
              .filter(witness -> witness.from() == edge.from() && witness.to() == edge.to())
              .findFirst()
              .ifPresentOrElse(
                  witnesses::add, () -> addClockWitness(witnesses, edge.from(), edge.to()));
        }
      }
    } else if (claim instanceof Claim.LostWrite lostWrite) {
      long from =
          commitWitnesses.isEmpty()
              ? lostWrite.writer()
              : commitWitnesses.getFirst().read().transaction();
      addClockWitness(witnesses, from, lostWrite.read().transaction());
    }
    return List.copyOf(witnesses);
  }

  private void addClockWitness(List<ClockWitness> witnesses, long from, long to) {
    history
        .findClockEvidence(from, to)
        .ifPresent(evidence -> witnesses.add(new ClockWitness(from, to, evidence)));
  }
}
