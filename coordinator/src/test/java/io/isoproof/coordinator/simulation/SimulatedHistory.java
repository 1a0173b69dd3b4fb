package io.isoproof.coordinator.simulation;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.workload.generator.KeySpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a checker can conclude from the recorded reads of the sweep. */
final class SimulatedHistory {
  final List<ActivityRecorded> activities = new ArrayList<>();

  private final List<SimulatedDatabase> databases;

  /** For each key, by node, whether the latest read of the sweep was complete. */
  private final Map<Long, Map<Integer, Boolean>> completenessByKey = new TreeMap<>();

  private boolean lossConfirmed;

  SimulatedHistory(List<SimulatedDatabase> databases) {
    this.databases = databases;
    for (int clusterIndex = 0; clusterIndex < databases.size(); clusterIndex++) {
      for (int key = 0; key < SimulatedDatabase.KEY_COUNT; key++) {
        completenessByKey.put(KeySpace.computeFirstKey(clusterIndex) + key, new HashMap<>());
      }
    }
  }

  /** The low bits of a run-wide {@code key} are the key in its cluster. */
  int getAcknowledgedLength(long key) {
    return databases.get(KeySpace.computeClusterIndex(key)).getAcknowledgedLength((int) key);
  }

  void addSweepRead(int nodeIndex, long key, int length) {
    completenessByKey.get(key).put(nodeIndex, length == getAcknowledgedLength(key));
  }

  void addConfirmation(long key, int length) {
    if (length < getAcknowledgedLength(key)) {
      lossConfirmed = true;
    } else {
      completenessByKey.get(key).put(SimulatedDatabase.NODE_COUNT, true);
    }
  }

  List<Long> listIncompleteKeys() {
    return completenessByKey.keySet().stream()
        .filter(
            key -> {
              Map<Integer, Boolean> reads = completenessByKey.get(key);
              return reads.isEmpty() || reads.containsValue(false);
            })
        .toList();
  }

  Optional<AnomalyType> findAnomaly() {
    SimulatedDatabase database = databases.getLast();
    if (database.defect == DatabaseDefect.ANOMALY && database.hasDefectOccurred()) {
      return Optional.of(AnomalyType.G1A);
    }
    return lossConfirmed ? Optional.of(AnomalyType.LOST_WRITE) : Optional.empty();
  }

  CheckResult checkHistory() {
    boolean hasMissingAppend =
        completenessByKey.values().stream()
            .anyMatch(reads -> !reads.isEmpty() && !reads.containsValue(true));
    Verdict verdict =
        findAnomaly().isPresent()
            ? Verdict.INVALID
            : hasMissingAppend ? Verdict.UNKNOWN : Verdict.VALID;
    return new CheckResult(
        verdict,
        "The history is " + verdict + ".",
        List.of(),
        findAnomaly().map(type -> Map.of(type, List.<Proof>of())).orElse(Map.of()),
        Map.of(),
        null,
        Map.of(),
        List.of(),
        null);
  }
}
