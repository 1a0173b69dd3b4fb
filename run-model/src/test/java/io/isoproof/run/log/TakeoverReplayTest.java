package io.isoproof.run.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Random streams, of which each reader sees another prefix of the unacknowledged tail. */
class TakeoverReplayTest {
  private static final class ControlStream {
    final List<ControlRecord> records = new ArrayList<>();
    int durableCount;
  }

  /** One run's coordinators, each of which is fenced at a random step. */
  private static final class RandomRun {
    final Random random;
    final List<ControlStream> streams = new ArrayList<>();
    final Set<Integer> appliedIds = new TreeSet<>();
    int lastId;

    RandomRun(long seed) {
      random = new Random(seed);
    }

    RunLog readLog() {
      List<ControlRecord> records = new ArrayList<>();
      for (ControlStream stream : streams) {
        records.addAll(
            stream.records.subList(
                0, random.nextInt(stream.durableCount, stream.records.size() + 1)));
      }
      return new RunLog(records);
    }

    /** Returns the faults as this coordinator knows them after {@code stepCount} steps. */
    SortedMap<Integer, FaultRecord> runCoordinator(int stepCount) {
      RunLog log = readLog();
      ControlStream stream = new ControlStream();
      streams.add(stream);
      stream.records.add(
          new ControlRecord.CoordinatorStarted(
              0, streams.size(), "run", null, null, log.listInheritedFaults()));
      SortedMap<Integer, FaultRecord> faults = new TreeMap<>();
      log.getLoggedFaults().forEach(fault -> faults.put(fault.id(), fault));
      int checkpointIndex = 0;
      for (int step = 0; step < stepCount; step++) {
        if (random.nextInt(3) == 0) {
          stream.durableCount = random.nextInt(stream.durableCount, stream.records.size() + 1);
        }
        if (checkpointIndex < stream.durableCount && random.nextBoolean()) {
          checkpointIndex = stream.records.size();
          stream.records.add(new ControlRecord.Checkpoint(0));
        }
        FaultRecord next = drawRecord(stream, faults);
        faults.put(next.id(), next);
        stream.records.add(next);
      }
      return faults;
    }

    FaultRecord drawRecord(ControlStream stream, SortedMap<Integer, FaultRecord> faults) {
      List<FaultRecord> openFaults =
          faults.values().stream().filter(fault -> fault.state() != FaultState.HEALED).toList();
      if (openFaults.isEmpty() || random.nextInt(3) == 0) {
        return FaultRecord.createIntent(
            ++lastId, ScheduleOptions.DEFAULT.randomFaults().getFirst(), List.of("agent"), 0);
      }
      FaultRecord fault = openFaults.get(random.nextInt(openFaults.size()));
      if (fault.state() == FaultState.INTENDED
          && stream.records.subList(0, stream.durableCount).contains(fault)) {
        appliedIds.add(fault.id());
        return fault.toApplied(0, 0, null, true, null);
      }
      return fault.toHealed(streams.size());
    }
  }

  @Test
  void historyHasEachAppliedOrOpenFaultAsTheLastCoordinatorKnewIt() {
    int omittingRunCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      RandomRun run = new RandomRun(seed);
      for (int epoch = 1; epoch < 5; epoch++) {
        run.runCoordinator(run.random.nextInt(run.random.nextBoolean() ? 4 : 40));
      }
      SortedMap<Integer, FaultRecord> expected = run.runCoordinator(0);
      run.streams.getLast().durableCount = 1;

      RunLog history = run.readLog();

      assertThat(expected.keySet()).as("seed %d", seed).containsAll(run.appliedIds);
      assertThat(selectRelevantFaults(history.getLoggedFaults(), run))
          .as("seed %d", seed)
          .isEqualTo(selectRelevantFaults(List.copyOf(expected.values()), run));
      int listedCount = history.getCoordinatorStarts().getLast().faults().size();
      omittingRunCount += listedCount < expected.size() ? 1 : 0;
    }
    assertThat(omittingRunCount).as("runs whose last takeover omits a fault").isGreaterThan(1_000);
  }

  /** A fault that ended without an acknowledged intent may or may not be in the history. */
  private static List<FaultRecord> selectRelevantFaults(List<FaultRecord> faults, RandomRun run) {
    return faults.stream()
        .filter(fault -> fault.state() != FaultState.HEALED || run.appliedIds.contains(fault.id()))
        .toList();
  }
}
