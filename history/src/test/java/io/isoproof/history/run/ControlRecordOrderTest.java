package io.isoproof.history.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.simulation.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlRecordOrderTest {
  @TempDir Path directory;

  /** A sort is parallel only above 8,192 elements. */
  @Test
  void keepsTheOrderOfManyControlRecordsWithinEachStream() throws IOException {
    List<Batch> controlBatches =
        IntStream.range(0, 40_000)
            .mapToObj(
                index ->
                    new Batch(-1 - index % 4, index / 4, BatchEncoder.encodeControlRecord("{}")))
            .toList();
    RunFiles.writeSealedRun(directory, controlBatches, 1);

    try (RunHistory history = RunHistory.open(directory)) {
      List<ControlRecord> records = history.getControlRecords();
      assertThat(records).hasSameSizeAs(controlBatches);
      assertThat(IntStream.range(0, records.size()))
          .filteredOn(index -> records.get(index).sequence() != index % 10_000)
          .size()
          .isZero();
    }
  }
}
