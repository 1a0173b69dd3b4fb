package io.isoproof.run.outcome;

import static io.isoproof.proof.ConsistencyModel.SERIALIZABLE;
import static io.isoproof.proof.ConsistencyModel.STRICT_SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.history.ClockSample;
import io.isoproof.history.HistorySource;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.ClockSampler;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.jepsen.ExportFilter;
import io.isoproof.history.jepsen.JepsenExporter;
import io.isoproof.history.jepsen.JepsenFormat;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenImporter;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.run.StreamedHistory;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.proof.ConsistencyModel;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportRecordsTest {
  @ParameterizedTest
  @CsvSource({"0, INVALID, UNKNOWN", "1, VALID, VALID"})
  void exportPassesOnlyIfTheMinoritySideHasNoStaleRead(
      int readLength, Verdict expectedRunVerdict, Verdict expectedVerdict, @TempDir Path directory)
      throws IOException {
    try (StreamedHistory run = new StreamedHistory(directory)) {
      for (int stream = 0; stream < 2; stream++) {
        Batch batch = new Batch(stream, 0, encodeStream(stream, readLength).finishBatch());
        run.addChunks(
            List.of(
                new HistoryChunk(
                    List.of(new StreamRange(stream, 0, 1)), List.of(batch), new byte[0])));
      }
      run.finishHistory(run.getWorkerBatchCounts());
      assertThat(run.listSupplementaryTimelines()).isNotEmpty();
      assertThat(checkHistory(run, STRICT_SERIALIZABLE)).isEqualTo(expectedRunVerdict);

      try (JepsenHistory export = exportHistory(run)) {
        JepsenImporter.importHistory(export, directory.resolve("import"), 1);
        try (RunHistory imported = RunHistory.open(directory.resolve("import"));
            JepsenHistory converted = exportHistory(imported)) {
          for (HistorySource history : List.of(export, imported, converted)) {
            assertThat(checkHistory(history, STRICT_SERIALIZABLE)).isEqualTo(expectedVerdict);
            assertThat(checkHistory(history, SERIALIZABLE)).isEqualTo(Verdict.VALID);
          }
        }
      }
    }
  }

  /**
   * From 2 s to 8 s, stream 0 reaches only recorder 0, and stream 1 only the others. In that time,
   * stream 0 appends, reads {@code readLength} elements, and then reads the append.
   */
  private static BatchEncoder encodeStream(int stream, int readLength) {
    BatchEncoder encoder = new BatchEncoder();
    ClockSampler sampler = new ClockSampler(encoder);
    for (int millis = 0; millis < 12_000; millis += 20) {
      long stamp = millis * 1_000L;
      for (int recorder = 0; recorder < 3; recorder++) {
        if (millis < 2_000 || millis >= 8_000 || (stream == 0) == (recorder == 0)) {
          sampler.offerSample(
              new ClockSample(stream, recorder, 1, stamp + 1_000, stamp + 1_500, stamp + 2_000));
        }
      }
      if (stream == 0 && List.of(3_000, 3_100, 3_200).contains(millis)) {
        Request request = new Request();
        request.reset(SweepKind.NONE);
        if (millis == 3_000) {
          request.addAppend(0, 1);
        } else {
          request.addRead(0);
          request.setResult(0, new long[] {1}, 0, millis == 3_100 ? readLength : 1);
        }
        Timing timing = Timing.ofEpochMicros(stream, stamp + 3_000, stamp + 3_100);
        encoder.addCompletion(
            new Completion(
                encoder.addInvocation(request), Outcome.OK, millis, timing, "n1", null, null),
            request);
      }
    }
    return encoder;
  }

  private static JepsenHistory exportHistory(HistorySource history) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JepsenExporter.exportHistory(
        history,
        ExportFilter.ALL,
        ExportRecords.selectRecords(history, ExportFilter.ALL),
        JepsenFormat.EDN,
        output);
    return JepsenHistory.readStream(
        new ByteArrayInputStream(output.toByteArray()), new JepsenOptions(null, null));
  }

  private static Verdict checkHistory(HistorySource history, ConsistencyModel model) {
    return Checker.check(history, CheckOptions.forModels(model)).verdict();
  }
}
