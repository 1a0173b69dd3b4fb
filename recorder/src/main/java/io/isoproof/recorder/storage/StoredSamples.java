package io.isoproof.recorder.storage;

import io.isoproof.history.ClockSample;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.segment.Segment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The last sample of each recent recorder clock in a directory. A writer that receives them learns
 * that those readings precede everything it does next, even if the clocks and their writers are
 * gone. Owned by the thread that loads the directory.
 */
final class StoredSamples implements BatchVisitor {
  private static final int MAX_INCARNATIONS_PER_RECORDER = 4;

  private final Map<Integer, NavigableMap<Long, ClockSample>> samplesByRecorder = new TreeMap<>();
  private final BatchDecoder decoder = new BatchDecoder();

  void addSegment(Segment segment) {
    segment.getSummary().lastSamples().forEach(this::visitClockSample);
  }

  void addBatch(Batch batch) {
    try {
      decoder.decodeBatch(batch, this);
    } catch (HistoryFormatException _) {
      // The compactor reports a malformed batch.
    }
  }

  @Override
  public void visitClockSample(ClockSample sample) {
    NavigableMap<Long, ClockSample> samplesByIncarnation =
        samplesByRecorder.computeIfAbsent(sample.recorder(), _ -> new TreeMap<>());
    samplesByIncarnation.merge(
        sample.incarnation(), sample, (last, added) -> added.isAfter(last) ? added : last);
    if (samplesByIncarnation.size() > MAX_INCARNATIONS_PER_RECORDER) {
      samplesByIncarnation.pollFirstEntry();
    }
  }

  List<ClockSample> listSamples() {
    return samplesByRecorder.values().stream()
        .flatMap(samples -> samples.values().stream())
        .toList();
  }
}
