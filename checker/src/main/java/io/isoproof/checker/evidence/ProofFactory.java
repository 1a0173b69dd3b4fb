package io.isoproof.checker.evidence;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.history.HistorySource;
import io.isoproof.history.SupplementaryTimeline;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.CommitWitness;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofAssembler;
import io.isoproof.proof.verify.ProofVerifier;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Builds and verifies proofs in parallel. The pipeline's thread owns an instance. */
public final class ProofFactory {
  private final TransactionCache history;
  private final Inference inference;
  private final TimelineUnion timelines;
  private final WorkerPool pool;
  private final DependencyGraph graph;
  private final int segmentLength;
  private KeyCache keys;

  /** Shared, so that proofs that quote one long read hold one copy of it. */
  private ProofAssembler assembler;

  /**
   * Creates a factory.
   *
   * @param supplements the sources of the supplementary times in {@code timelines}
   */
  public ProofFactory(
      HistorySource history,
      List<SupplementaryTimeline> supplements,
      Inference inference,
      DependencyGraph graph,
      TimelineUnion timelines,
      WorkerPool pool,
      int segmentLength) {
    this.segmentLength = segmentLength;
    this.graph = graph;
    this.history = new TransactionCache(history, inference, supplements);
    this.inference = inference;
    this.timelines = timelines;
    this.pool = pool;
    keys = new KeyCache(inference);
    assembler = new ProofAssembler(this.history);
  }

  /**
   * Forgets the loaded keys and quoted transactions. Call this before the other methods once
   * inference has continued.
   */
  public void clearCaches() {
    keys = new KeyCache(inference);
    assembler = new ProofAssembler(history);
  }

  /** Returns a verified proof for each of {@link Inference#getConflicts}. */
  public List<Proof> proveConflicts(List<Finding> findings) {
    history.borrowDecodeBuffers();
    return pool.mapInputs(
        findings,
        (worker, finding) ->
            proveClaim(
                worker,
                DirectClaims.createConflictClaim(
                    history,
                    finding.key(),
                    inference.loadKey(worker, finding.key()).findConflict().orElseThrow())));
  }

  /** Returns a verified proof for each of {@code findings}. */
  public List<Proof> proveFindings(List<Finding> findings) {
    history.preloadRanks(
        findings.stream()
            .flatMapToLong(finding -> LongStream.of(finding.reader(), finding.other())),
        pool);
    return pool.mapInputs(
        findings,
        (worker, finding) -> proveClaim(worker, new DirectClaims(history, finding).createClaim()));
  }

  /** Returns a verified proof of a minimal cycle within each of {@code candidates}. */
  public List<Proof> proveCycles(List<CycleCandidate> candidates) {
    history.borrowDecodeBuffers();
    List<CycleCandidate> shortened = candidates.stream().map(this::shortenCandidate).toList();
    history.preloadRanks(
        shortened.stream().flatMapToLong(candidate -> candidate.ranks().longStream()), pool);
    List<MinimalCycle> cycles = pool.mapInputs(shortened, this::minimizeCandidate);
    history.preloadRanks(
        pool.mapInputs(cycles, this::listWitnesses).stream().flatMapToLong(LongList::longStream),
        pool);
    return pool.mapInputs(
        cycles,
        (worker, cycle) -> proveClaim(worker, cycle.createClaim(), cycle.listClockWitnesses()));
  }

  /**
   * Like {@link #proveCycles}, for a growing history. It skips the candidates that predicted edges
   * or provisional times make unprovable.
   */
  public List<Proof> proveInterimCycles(List<CycleCandidate> candidates) {
    return candidates.stream().flatMap(candidate -> tryProveCycle(candidate).stream()).toList();
  }

  /**
   * Classifies the missing appends that inference has deferred, and returns verified proofs of up
   * to {@code count} lost writes among them.
   *
   * @param mayForbidDirtyReads whether a read outside the sweep can show a commit
   */
  public List<Proof> proveDeferredLosses(
      boolean mayForbidDirtyReads, int count, IntPredicate clusterFilter) {
    return pool.mapInputs(
        new MissingAppendResolver(history, inference, pool, keys, clusterFilter)
            .resolveAppends(mayForbidDirtyReads, count),
        (worker, loss) ->
            assembleProof(
                new DirectClaims(history, loss.finding()).createClaim(),
                writer -> createWitnessFinder(worker).findWitnessIn(writer, loss.witness()),
                List.of()));
  }

  private List<Proof> tryProveCycle(CycleCandidate candidate) {
    try {
      return proveCycles(List.of(candidate));
    } catch (UnprovableClaimException _) {
      return List.of();
    }
  }

  /**
   * Shortens the segments of a long walk in parallel, and keeps only the remaining transactions.
   */
  private CycleCandidate shortenCandidate(CycleCandidate candidate) {
    LongList ranks = candidate.ranks();
    if (ranks.size() <= segmentLength) {
      return candidate;
    }
    List<LongList> segments =
        IntStream.iterate(0, from -> from < ranks.size(), from -> from + segmentLength)
            .mapToObj(from -> ranks.subList(from, Math.min(ranks.size(), from + segmentLength)))
            .toList();
    LongList remaining = new LongArrayList();
    for (List<LoadedTransaction> path :
        pool.mapInputs(
            segments,
            (worker, segment) ->
                createMinimizer(worker)
                    .shortenPath(history.loadWithoutCaching(segment), candidate.type()))) {
      path.forEach(history::cacheTransaction);
      path.forEach(transaction -> remaining.add(transaction.getRank()));
    }
    return new CycleCandidate(candidate.type(), remaining);
  }

  private CycleMinimizer createMinimizer(int workerIndex) {
    return new CycleMinimizer(history, graph, timelines, keys.createLoader(workerIndex));
  }

  private CommitWitnessFinder createWitnessFinder(int workerIndex) {
    return new CommitWitnessFinder(history, inference, keys.createLoader(workerIndex));
  }

  private LongList listWitnesses(int workerIndex, MinimalCycle cycle) {
    LongList ranks = LongArrayList.toList(cycle.drafts().stream().mapToLong(EdgeDraft::witness));
    CommitWitnessFinder finder = createWitnessFinder(workerIndex);
    for (LoadedTransaction member : cycle.members()) {
      if (!member.isOk()) {
        finder.findFirstReader(member).ifPresent(ranks::add);
      }
    }
    return ranks;
  }

  private MinimalCycle minimizeCandidate(int workerIndex, CycleCandidate candidate) {
    return createMinimizer(workerIndex)
        .minimizeWalk(
            candidate.ranks().longStream().mapToObj(history::loadTransaction).toList(),
            candidate.type());
  }

  private Proof proveClaim(int workerIndex, Claim claim) {
    return proveClaim(workerIndex, claim, List.of());
  }

  private Proof proveClaim(int workerIndex, Claim claim, List<ClockWitness> clockWitnesses) {
    CommitWitnessFinder finder = createWitnessFinder(workerIndex);
    // The sweep's transactions are large. As witnesses, they make these claims hold with dirty
    // reads.
    boolean prefersSweep =
        !claim.classifyAnomaly().isCycle() || claim.classifyAnomaly().isWriteCycle();
    return assembleProof(claim, rank -> finder.findWitness(rank, prefersSweep), clockWitnesses);
  }

  private Proof assembleProof(
      Claim claim,
      LongFunction<Optional<CommitWitness>> witnesses,
      List<ClockWitness> clockWitnesses) {
    Proof proof =
        assembler.assembleProof(claim, rank -> witnesses.apply(rank).orElseThrow(), clockWitnesses);

    try {
      ProofVerifier.verifyProof(proof);
    } catch (InvalidProofException e) {
      throw new UnprovableClaimException(
          "the verifier rejected the checker's own claim " + claim + ": " + e.getMessage(), e);
    }
    return proof;
  }
}
