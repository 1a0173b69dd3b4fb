package io.isoproof.history.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.simulation.RunFiles;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  private final List<Batch> batches =
      List.of(
          new Batch(-1, 0, new byte[] {1, 2, 3}),
          new Batch(4, 7, new byte[] {4}),
          new Batch(4, 8, new byte[] {5, 0, 0}));
  private final byte[] log = RunFiles.encodeLog(batches);
  private final int lastRecordOffset = log.length - LogFormat.getRecordLength(batches.getLast());

  @Test
  void aZeroFilledTailIsClean() {
    assertThat(LogFormat.scanLog(Arrays.copyOf(log, 4096)))
        .isEqualTo(new LogFormat.Scan(batches, log.length, 3, LogFormat.Condition.CLEAN));
  }

  @Test
  void aPartlyWrittenLastRecordIsATornTail() {
    for (int length = lastRecordOffset + Integer.BYTES; length < log.length; length++) {
      assertThat(LogFormat.scanLog(Arrays.copyOf(log, length)))
          .isEqualTo(
              new LogFormat.Scan(
                  batches.subList(0, 2), lastRecordOffset, 2, LogFormat.Condition.TORN_TAIL));
    }
  }

  @Test
  void recordsAfterACorruptOneAreRecovered() {
    for (int position = 0; position < LogFormat.getRecordLength(batches.getFirst()); position++) {
      byte[] corrupt = log.clone();
      corrupt[position]++;

      assertThat(LogFormat.scanLog(corrupt))
          .isEqualTo(new LogFormat.Scan(batches.subList(1, 3), 0, 0, LogFormat.Condition.CORRUPT));
    }
  }
}
