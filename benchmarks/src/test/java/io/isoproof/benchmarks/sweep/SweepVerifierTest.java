package io.isoproof.benchmarks.sweep;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SweepVerifierTest {
  private final StoreContents contents =
      new StoreContents(
          new KeyLayout(WorkloadOptions.createStandard(1), 1), InvocationCounts.ZERO, 4);
  private final List<MicroOperation> reads = new ArrayList<>();

  @BeforeEach
  void readEveryKey() {
    for (long key :
        contents.layout().streamLiveKeys(contents.counts(), contents.counts()).toArray()) {
      reads.add(new MicroOperation.Read(key, LongList.of(contents.generateList(key))));
    }
  }

  @Test
  void acceptsTheStoredLists() {
    assertThatNoException().isThrownBy(this::verifyReads);
  }

  @Test
  void rejectsAnUnreadKey() {
    reads.set(3, reads.get(4));
    assertThatIllegalStateException()
        .isThrownBy(this::verifyReads)
        .withMessageContaining("24 of 25 keys");
  }

  @Test
  void rejectsTheListOfAnotherKey() {
    long key = reads.get(3).key();
    reads.set(3, new MicroOperation.Read(key, LongList.of(contents.generateList(key + 1))));
    assertThatIllegalStateException()
        .isThrownBy(this::verifyReads)
        .withMessageContaining("key " + key);
  }

  private void verifyReads() {
    RecordedTransaction sweep =
        RecordedTransaction.of("0:0", 0, Outcome.OK, reads, Timing.ofEpochMicros(0, 1, 2));
    SweepVerifier.verifyHistory(new InMemoryHistory(List.of(sweep)), contents);
  }
}
