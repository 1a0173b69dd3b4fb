package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.SimulatedRun;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {".", "missing"})
  void segmentsBeyondTheHeapShareReadBackEvenIfTheFileCannotBeWritten(String subdirectory) {
    List<Batch> batches = SimulatedRun.createShortRun(1).getBatches();
    byte[] contents = Segments.encode(batches, 0);
    try (SpillFile spillFile = new SpillFile(directory.resolve(subdirectory))) {
      Segment spilled = spillFile.storeSegment(contents);
      while (spillFile.getByteCount() < 17 << 20) {
        spilled = spillFile.storeSegment(contents);
      }
      Segment last = spillFile.storeSegment(Segments.encode(batches.subList(0, 9)));

      assertIterableEquals(batches, Segments.decode(spilled));
      assertIterableEquals(batches.subList(0, 9), Segments.decode(last));
    }
  }

  @Test
  void heapDoesNotGrowWithSegmentsTimesStreams() {
    List<Batch> batches = new ArrayList<>(SimulatedRun.createShortRun(1).getBatches());
    for (int stream = 100; stream < 5_100; stream++) {
      batches.add(new Batch(stream, stream, new BatchEncoder().finishBatch()));
    }
    byte[] contents = Segments.encode(batches);
    Segment original = Segment.ofArray(contents);
    long initialBytes = measureLiveHeap();
    try (SpillFile spillFile = new SpillFile(directory)) {
      List<Segment> segments =
          Stream.generate(() -> spillFile.storeSegment(contents)).limit(800).toList();

      assertThat(measureLiveHeap() - initialBytes).isLessThan(100 << 20);
      assertThat(segments).allMatch(each -> each.getSummary().equals(original.getSummary()));
      assertIterableEquals(batches, Segments.decode(segments.getLast()));
      for (int index = 0; index < original.getSummary().ranges().size(); index++) {
        assertThat(segments.getLast().getInvocationEnd(index))
            .isEqualTo(original.getInvocationEnd(index));
      }
    }
  }

  private static long measureLiveHeap() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
