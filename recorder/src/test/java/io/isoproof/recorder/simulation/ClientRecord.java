package io.isoproof.recorder.simulation;

import io.isoproof.history.batch.Batch;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.control.ControlSession;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.storage.Disk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** What the clients sent and were told, and the promises that follow from it. */
final class ClientRecord {
  private final Map<Integer, List<Batch>> sentBatches = new TreeMap<>();
  private final Map<Integer, Long> acknowledgedLengths = new TreeMap<>();
  private final Map<Integer, ControlSession.Acquisition> acquisitions = new TreeMap<>();
  private final List<SealedLengths> seals = new ArrayList<>();

  /** How many batches of each closed worker stream had been sent when its closure completed. */
  private final Map<Integer, Integer> sentCountsAtClosure = new TreeMap<>();

  /** The greatest final length that a coordinator was told, for each closed worker stream. */
  private final Map<Integer, Long> finalLengths = new TreeMap<>();

  /** A promise that a schedule broke. */
  static final class Violation extends AssertionError {
    Violation(String message) {
      super(message);
    }
  }

  void addSent(Batch batch) {
    sentBatches.computeIfAbsent(batch.stream(), _ -> new ArrayList<>()).add(batch);
  }

  void addAcknowledged(int stream, long length) {
    acknowledgedLengths.merge(stream, length, Math::max);
  }

  void addAcquisition(ControlSession.Acquisition acquisition) {
    if (acquisitions.put(acquisition.epoch(), acquisition) != null) {
      throw new Violation("two coordinators acquired epoch " + acquisition.epoch());
    }
    acquisition.batches().forEach(this::checkWasSent);
  }

  void addClosure(int stream, long finalLength) {
    finalLengths.merge(stream, finalLength, Math::max);
    sentCountsAtClosure.putIfAbsent(stream, sentBatches.getOrDefault(stream, List.of()).size());
  }

  /** Returns whether {@code lengths} has every acknowledged batch of the workers. */
  boolean coversAcknowledgedWorkerBatches(Map<Integer, Long> lengths) {
    return acknowledgedLengths.entrySet().stream()
        .filter(entry -> !StreamIds.isControl(entry.getKey()))
        .allMatch(entry -> lengths.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  void addSeal(SealedLengths seal) {
    sentCountsAtClosure.forEach(
        (stream, sentCount) -> {
          if (seal.lengths().getCount(stream) > sentCount) {
            throw new Violation(
                "a seal has batch %d of stream %d, which was sent after the closure"
                    .formatted(sentCount, stream));
          }
        });
    finalLengths.forEach(
        (stream, finalLength) -> {
          if (seal.lengths().getCount(stream) > finalLength) {
            throw new Violation(
                "a seal has %d batches of stream %d, whose final length is %d"
                    .formatted(seal.lengths().getCount(stream), stream, finalLength));
          }
        });
    seals.add(seal);
    if (!seal.lengths().toMap().tailMap(0).equals(seals.getFirst().lengths().toMap().tailMap(0))) {
      throw new Violation("two seals differ in their worker streams: " + seals);
    }
  }

  long countAcknowledged() {
    return acknowledgedLengths.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * No majority that a client or a replacement relies on may lack an acknowledged batch, at any
   * instant.
   */
  void checkEveryMajorityHasAcknowledged(RecorderMachines machines) {
    acknowledgedLengths.forEach(
        (stream, length) -> {
          int lackingCount =
              countJointVotes(
                  machines.all.stream()
                      .filter(
                          recorder ->
                              (recorder.isActive() || recorder.reportsVerifiedDisk())
                                  && recorder.getLength(stream) < length)
                      .toList());
          if (2 * lackingCount > machines.current.size()) {
            throw new Violation(
                "%d active or verified recorders lack acknowledged batch %d of stream %d"
                    .formatted(lackingCount, length - 1, stream));
          }
        });
  }

  /** Returns the size of the largest subset of {@code recorders} whose votes count together. */
  private static int countJointVotes(List<SimulatedRecorder> recorders) {
    int maxCount = 0;
    for (int index = 0; index + maxCount < recorders.size(); index++) {
      List<SimulatedRecorder> others =
          recorders.stream().skip(index + 1).filter(recorders.get(index)::canVoteWith).toList();
      maxCount = Math.max(maxCount, 1 + countJointVotes(others));
    }
    return maxCount;
  }

  /** Takeovers and seals must include every acknowledgement, even one that arrived after them. */
  void checkFencesHeld() {
    for (ControlSession.Acquisition takeover : acquisitions.values()) {
      Map<Integer, Long> readLengths =
          takeover.batches().stream()
              .collect(Collectors.groupingBy(Batch::stream, Collectors.counting()));
      checkLengths(
          "the takeover of epoch " + takeover.epoch(),
          readLengths,
          stream -> stream < 0 && -stream < takeover.epoch());
    }
    for (SealedLengths seal : seals) {
      checkLengths(
          "the seal of epoch " + seal.epoch(),
          seal.lengths().toMap(),
          stream -> -stream <= seal.epoch());
    }
  }

  void checkSealsInclude(Map<Integer, Long> readLengths) {
    for (SealedLengths seal : seals) {
      readLengths.forEach(
          (stream, length) -> {
            if (length > seal.lengths().getCount(stream)) {
              throw new Violation(
                  "a reader got batch %d of stream %d, which a seal leaves out"
                      .formatted(length - 1, stream));
            }
          });
    }
  }

  void checkDiskIsWhole(Disk disk, SealedLengths seal) {
    Set<Batch> stored = new HashSet<>(TestBatches.readAllBatches(disk));
    stored.forEach(this::checkWasSent);
    sentBatches.forEach(
        (stream, batches) -> {
          for (Batch batch : batches.subList(0, (int) seal.lengths().getCount(stream))) {
            if (!stored.contains(batch)) {
              throw new Violation("a sealed directory lacks " + batch);
            }
          }
        });
  }

  private void checkLengths(String subject, Map<Integer, Long> lengths, IntPredicate isClosed) {
    acknowledgedLengths.forEach(
        (stream, length) -> {
          if (isClosed.test(stream) && lengths.getOrDefault(stream, 0L) < length) {
            throw new Violation(
                "%s lacks acknowledged batch %d of stream %d"
                    .formatted(subject, length - 1, stream));
          }
        });
  }

  void checkWasSent(Batch batch) {
    List<Batch> sent = sentBatches.getOrDefault(batch.stream(), List.of());
    if (batch.sequence() >= sent.size() || !sent.get((int) batch.sequence()).equals(batch)) {
      throw new Violation("no client sent " + batch);
    }
  }
}
