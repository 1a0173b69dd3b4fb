package io.isoproof.coordinator.simulation;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What a checker can conclude from the recorded reads of the sweep. */
final class SimulatedHistory {
  final List<ActivityRecorded> activities = new ArrayList<>();

  private final SimulatedDatabase database;

  /** By key and then by node, whether the latest read had every acknowledged append. */
  private final List<Map<Integer, Boolean>> completenessByKey =
      Stream.<Map<Integer, Boolean>>generate(HashMap::new)
          .limit(SimulatedDatabase.KEY_COUNT)
          .toList();

  private boolean lossConfirmed;

  SimulatedHistory(SimulatedDatabase database) {
    this.database = database;
  }

  void addSweepRead(int nodeIndex, int key, int length) {
    completenessByKey.get(key).put(nodeIndex, length == database.getAcknowledgedLength(key));
  }

  void addConfirmation(int key, int length) {
    if (length < database.getAcknowledgedLength(key)) {
      lossConfirmed = true;
    } else {
      completenessByKey.get(key).put(SimulatedDatabase.NODE_COUNT, true);
    }
  }

  List<Long> listIncompleteKeys() {
    return LongStream.range(0, SimulatedDatabase.KEY_COUNT)
        .filter(
            key -> {
              Map<Integer, Boolean> reads = completenessByKey.get((int) key);
              return reads.isEmpty() || reads.containsValue(false);
            })
        .boxed()
        .toList();
  }

  Optional<AnomalyType> findAnomaly() {
    if (database.defect == DatabaseDefect.ANOMALY && database.hasDefectOccurred()) {
      return Optional.of(AnomalyType.G1A);
    }
    return lossConfirmed ? Optional.of(AnomalyType.LOST_WRITE) : Optional.empty();
  }

  CheckResult checkHistory() {
    boolean hasMissingAppend =
        completenessByKey.stream()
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
