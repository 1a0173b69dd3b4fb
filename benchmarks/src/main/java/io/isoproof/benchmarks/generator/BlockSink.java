package io.isoproof.benchmarks.generator;

import io.isoproof.history.ClockSample;
import io.isoproof.history.TransactionBlock;
import java.io.IOException;
import java.util.List;

/** Receives a generated history in order, and may keep the arguments. */
public interface BlockSink {
  /** The times in {@code block} are stamps on the clocks of {@code rowStreams}. */
  void appendBlock(TransactionBlock block, int[] rowStreams, List<ClockSample> samples)
      throws IOException;
}
