package io.isoproof.benchmarks.generator;

import io.isoproof.history.ClockSample;
import io.isoproof.history.TransactionBlock;
import java.io.IOException;
import java.util.List;

/** Receives a generated history in order, on one thread. */
@FunctionalInterface
public interface BlockSink {
  /** Takes a block whose times are stamps of each row's stream. The block is reused afterwards. */
  void appendBlock(TransactionBlock block, List<ClockSample> samples) throws IOException;
}
