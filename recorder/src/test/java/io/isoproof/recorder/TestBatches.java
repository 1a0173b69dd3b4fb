package io.isoproof.recorder;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.storage.Disk;
import java.util.ArrayList;
import java.util.List;

/** Creates batches and reads them back. */
public final class TestBatches {
  private TestBatches() {}

  /** Reads the files as a checker does, without the recorder's index. */
  public static List<Batch> readAllBatches(Disk disk) {
    List<Batch> stored = new ArrayList<>();
    for (String name : disk.listFiles()) {
      if (name.endsWith(RunLayout.SEGMENT_SUFFIX)) {
        stored.addAll(Segments.decode(disk.readFile(name).orElseThrow()));
      } else if (name.endsWith(RunLayout.LOG_SUFFIX)) {
        stored.addAll(LogFormat.scanLog(disk.readFile(name).orElseThrow()).batches());
      }
    }
    return stored;
  }

  /** Returns a valid batch whose contents follow from its stream and sequence number. */
  public static Batch createBatch(int stream, long sequence) {
    Request request = new Request();
    request.addAppend(stream, sequence);
    BatchEncoder encoder = new BatchEncoder();
    encoder.setNextInvocation(sequence);
    encoder.addInvocation(request);
    return new Batch(stream, sequence, encoder.finishBatch());
  }
}
