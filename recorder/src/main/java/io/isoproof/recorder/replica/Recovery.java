package io.isoproof.recorder.replica;

import io.isoproof.recorder.RecorderStatus.State;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.Quorums;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started recorder holds everything that its earlier incarnations may have voted
 * for. Owned by the replica's thread.
 *
 * <p>Only summaries that name this incarnation count. A peer sends one after it has stored the
 * incarnation, so each of that peer's acknowledgements is either covered by the summary or
 * invalidates the votes of the earlier incarnations.
 */
final class Recovery {
  private final int index;
  private final int recorderCount;
  private final Storage storage;
  private final RequiredLengths requiredLengths;
  private final Map<Integer, Summary> latestSummaries = new TreeMap<>();

  /** For each peer, its first summary with its current vector and flags: a target that is fixed. */
  private final Map<Integer, Summary> targets = new TreeMap<>();

  /**
   * The latest votes that were a majority at one instant. They bound what the earlier incarnations
   * helped to record, so they remain a sufficient target after one of their senders restarts.
   */
  private List<Summary> majorityVotes = List.of();

  /** The last summary of this recorder's first disk, which another machine has. */
  private @Nullable Summary replacedDisk;

  private boolean lossProven;

  Recovery(int index, int recorderCount, Storage storage, RequiredLengths requiredLengths) {
    this.index = index;
    this.recorderCount = recorderCount;
    this.storage = storage;
    this.requiredLengths = requiredLengths;
  }

  void onSummary(Summary summary) {
    latestSummaries.put(summary.recorder(), summary);
    requiredLengths.addLengths(summary.missingLengths());
    Summary target = targets.get(summary.recorder());
    if (target == null
        || target.active() != summary.active()
        || target.complete() != summary.complete()
        || !target.group().vector().equals(summary.group().vector())) {
      targets.put(summary.recorder(), summary);
    }
  }

  /** Returns whether to copy the replaced disk. Requires that this one is not complete. */
  boolean offerReplacedDisk(Summary summary, CrashVector known) {
    replacedDisk = summary;
    return findUsableReplacedDisk(known).isPresent();
  }

  /**
   * Returns whether a required batch has been on no disk at one instant, even if this recorder was
   * active by then.
   */
  boolean detectLoss(CrashVector known) {
    lossProven |=
        haveAllPeersAnswered(latestSummaries, known)
            && requiredLengths.isBatchMissingFromAll(latestSummaries.values());
    return lossProven;
  }

  /** Returns {@code ACTIVE} if the recorder has caught up, and otherwise what it waits for. */
  State evaluateProgress(GroupState group, boolean complete) {
    List<Summary> activePeers =
        targets.values().stream().filter(peer -> isVote(peer, group.vector())).toList();
    if (isMajority(activePeers.size())) {
      if (!complete && !activePeers.equals(majorityVotes)) {
        requiredLengths.addVotes(activePeers, recorderCount);
      }
      majorityVotes = activePeers;
    } else if (!majorityVotes.stream().allMatch(vote -> namesIncarnation(vote, group.vector()))) {
      majorityVotes = List.of();
    }
    if (isMajority(majorityVotes.stream().filter(this::isCovered).count())) {
      return State.ACTIVE;
    }
    if (!haveAllPeersAnswered(targets, group.vector())) {
      return isMajority(activePeers.size()) ? State.CATCHING_UP : State.WAITING_FOR_PEERS;
    }
    boolean allPeersCovered = targets.values().stream().allMatch(this::isCovered);
    Optional<Summary> substitute =
        complete ? Optional.empty() : findUsableReplacedDisk(group.vector());
    if (substitute.isPresent()) {
      allPeersCovered &= isCovered(substitute.get());
    } else if (group.established() && isMajorityLost(complete)) {
      // The batches that remain to be copied may still cover majorityVotes.
      return majorityVotes.isEmpty() || allPeersCovered ? State.MAJORITY_LOST : State.CATCHING_UP;
    }
    return allPeersCovered && requiredLengths.getMissingLengths().size() == 0
        ? State.ACTIVE
        : State.CATCHING_UP;
  }

  /** Returns whether the complete disks, this recorder's included, form a majority. */
  boolean isMajorityComplete(boolean complete) {
    return isMajority(countCompleteDisks(complete));
  }

  /**
   * Returns the replaced disk if only without it the majority is lost. It stands for this recorder
   * if no incarnation has voted since: the majority that would have learned of one includes a peer
   * that reports none.
   */
  private Optional<Summary> findUsableReplacedDisk(CrashVector known) {
    long reportCount =
        targets.values().stream()
            .filter(peer -> FirstReplacements.isFirstReplacement(peer, index))
            .count();
    return Optional.ofNullable(replacedDisk)
        .filter(
            disk ->
                disk.group().vector().equals(known)
                    && haveAllPeersAnswered(targets, known)
                    && isMajorityLost(false)
                    && !isMajorityLost(disk.complete())
                    && !isMajority(recorderCount - 1 - reportCount));
  }

  private boolean isVote(Summary peer, CrashVector known) {
    return peer.active() && peer.isCurrent(known) && namesIncarnation(peer, known);
  }

  private boolean namesIncarnation(Summary peer, CrashVector known) {
    return peer.group().vector().getIncarnation(index) == known.getIncarnation(index);
  }

  /**
   * Equal vectors prove that every summary was sent after the last restart of any recorder, so the
   * summaries together cover all that the disks held at that instant.
   */
  private boolean haveAllPeersAnswered(Map<Integer, Summary> summaries, CrashVector known) {
    return summaries.size() == recorderCount - 1
        && summaries.values().stream().allMatch(peer -> peer.group().vector().equals(known));
  }

  private boolean isMajorityLost(boolean complete) {
    return isMajority(recorderCount - countCompleteDisks(complete));
  }

  private long countCompleteDisks(boolean complete) {
    return targets.values().stream().filter(Summary::complete).count() + (complete ? 1 : 0);
  }

  private boolean isCovered(Summary peer) {
    return storage.countMissing(peer.lengths()) == 0;
  }

  private boolean isMajority(long count) {
    return count >= Quorums.getMajoritySize(recorderCount);
  }
}
