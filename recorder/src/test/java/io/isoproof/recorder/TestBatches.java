package io.isoproof.recorder;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.Request;

/** Valid batches whose contents follow from their stream and sequence number. */
public final class TestBatches {
  private TestBatches() {}

  public static Batch createBatch(int stream, long sequence) {
    Request request = new Request();
    request.addAppend(stream, sequence);
    BatchEncoder encoder = new BatchEncoder();
    encoder.setNextInvocation(sequence);
    encoder.addInvocation(request);
    return new Batch(stream, sequence, encoder.finishBatch());
  }
}
