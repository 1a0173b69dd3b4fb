package io.isoproof.history.run;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.simulation.SimulatedRun;
import java.nio.file.Path;
import java.util.List;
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
}
