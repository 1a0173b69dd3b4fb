package io.isoproof.coordinator.fault;

import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The recorders' contract for control streams. An acknowledged record is seen by every later
 * reader. Each reader also sees an arbitrary prefix of a stream's unacknowledged tail.
 */
final class SimulatedControlStreams {
  private static final class ControlStream {
    final List<ControlRecord> records = new ArrayList<>();
    int durableCount;
  }

  private final SimulatedClock clock;
  private final PlantedDefect defect;
  private final List<ControlStream> streams = new ArrayList<>();
  private long outageEndMillis;

  SimulatedControlStreams(SimulatedClock clock, PlantedDefect defect) {
    this.clock = clock;
    this.defect = defect;
  }

  /** Acknowledges nothing for {@code millis}, as when a majority of recorders is down. */
  void startOutage(long millis) {
    outageEndMillis = clock.getNowMillis() + millis;
  }

  int acquireEpoch() {
    streams.add(new ControlStream());
    return streams.size();
  }

  void appendRecord(int epoch, ControlRecord record, Runnable onDurable) {
    ControlStream stream = streams.get(epoch - 1);
    stream.records.add(record);
    int recordCount = stream.records.size();
    boolean acknowledgesEarly = defect == PlantedDefect.INTENT_ACKNOWLEDGED_BEFORE_DURABLE;
    if (acknowledgesEarly) {
      clock.scheduleEvent(1, onDurable);
    }
    clock.scheduleEvent(
        Math.max(0, outageEndMillis - clock.getNowMillis()) + clock.drawDelayMillis(),
        () -> {
          if (epoch == streams.size() || defect == PlantedDefect.FENCE_FORGOTTEN) {
            stream.durableCount = Math.max(stream.durableCount, recordCount);
            if (!acknowledgesEarly) {
              clock.scheduleEvent(clock.drawDelayMillis(), onDurable);
            }
          }
        });
  }

  boolean isIntentDurable(long faultId) {
    return streams.stream()
        .flatMap(stream -> stream.records.stream().limit(stream.durableCount))
        .anyMatch(
            record ->
                record instanceof FaultRecord fault
                    && fault.id() == faultId
                    && fault.state() == FaultState.INTENDED);
  }

  /**
   * Returns whether the last record of a fault in the stream of {@code epoch} is a durable {@code
   * intent}.
   */
  boolean isLatestDurableIntent(int epoch, FaultRecord intent) {
    ControlStream stream = streams.get(epoch - 1);
    for (int index = stream.records.size() - 1; index >= 0; index--) {
      if (stream.records.get(index) instanceof FaultRecord fault && fault.id() == intent.id()) {
        return index < stream.durableCount && fault.equals(intent);
      }
    }
    return false;
  }

  RunLog readLog() {
    return new RunLog(
        streams.stream()
            .flatMap(
                stream ->
                    stream.records.stream()
                        .limit(
                            stream.durableCount
                                + (long)
                                    clock.drawInteger(
                                        stream.records.size() - stream.durableCount + 1)))
            .toList());
  }
}
