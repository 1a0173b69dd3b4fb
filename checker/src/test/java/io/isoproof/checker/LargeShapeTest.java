package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.explain.ProofExplainer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Large histories, on which a quadratic step would take minutes or a budget could hide a cycle. */
class LargeShapeTest {
  private static final int LENGTH = 300_000;
  private static final Duration MAX_PROCESSOR_TIME = Duration.ofSeconds(20);
  private static final List<Long> VALUES = LongStream.range(0, LENGTH).boxed().toList();
  private static final List<MicroOperation> APPENDS =
      VALUES.stream().<MicroOperation>map(value -> new MicroOperation.Append(0, value)).toList();

  private final List<RecordedTransaction> history = new ArrayList<>();

  @Test
  void wideTransactionIsReadInReverse() {
    addTransaction(APPENDS);
    addTransaction(List.of(new MicroOperation.Read(0, VALUES.reversed())));

    assertThat(findAnomalies()).containsExactly(AnomalyType.INCOMPATIBLE_ORDER);
  }

  @Test
  void wideTransactionReadsItsLaterAppends() {
    List<MicroOperation> operations = new ArrayList<>(APPENDS);
    operations.addFirst(new MicroOperation.Read(0, VALUES));
    addTransaction(operations);

    assertThat(findAnomalies()).containsExactly(AnomalyType.FUTURE_READ);
  }

  @Test
  void wideTransactionMissesItsLastAppend() {
    List<MicroOperation> operations = new ArrayList<>(APPENDS);
    operations.add(new MicroOperation.Read(0, VALUES.subList(0, LENGTH - 1)));
    addTransaction(operations);

    assertThat(findAnomalies())
        .containsExactly(AnomalyType.INTERNAL, AnomalyType.MISSED_OWN_APPEND);
  }

  @Test
  void writeCycleFollowsTheWholeList() {
    addTransaction(List.of(APPENDS.getFirst(), new MicroOperation.Append(1, 2)));
    APPENDS.subList(1, LENGTH - 1).forEach(append -> addTransaction(List.of(append)));
    addTransaction(List.of(APPENDS.getLast(), new MicroOperation.Append(1, 1)));
    addTransaction(
        List.of(new MicroOperation.Read(0, VALUES), new MicroOperation.Read(1, List.of(1L, 2L))));

    assertThat(findAnomalies()).containsExactly(AnomalyType.G0);
  }

  @Test
  void laterLossOfDataHidesNoEarlierCycle() {
    int keyCount = 6000;
    int staleKey = 3000;
    for (int key = 0; key < keyCount; key++) {
      List<MicroOperation> operations = new ArrayList<>(List.of(new MicroOperation.Append(key, 1)));
      for (int distance = 1; distance <= Math.min(key, 2); distance++) {
        operations.add(
            new MicroOperation.Read(
                key - distance, key == staleKey && distance == 2 ? List.of() : List.of(1L)));
      }
      addTransaction(operations);
    }
    for (int key = 0; key < keyCount; key++) {
      addTransaction(
          List.of(
              new MicroOperation.Read(keyCount - 1, List.of(1L)),
              new MicroOperation.Read(key, List.of())));
    }

    CheckResult result =
        Checker.check(
            new InMemoryHistory(history), CheckOptions.forModels(ConsistencyModel.SERIALIZABLE));

    assertThat(result.proofs().get(AnomalyType.G_SINGLE_ITEM))
        .anyMatch(proof -> proof.transactions().stream().allMatch(each -> each.rank() <= staleKey));
  }

  private void addTransaction(List<MicroOperation> operations) {
    history.add(
        new RecordedTransaction(
            "t" + history.size(),
            history.size(),
            Outcome.OK,
            false,
            operations,
            Timing.of(0, 1),
            null,
            null,
            null));
  }

  /**
   * With one thread, the check runs on this one, whose processor time does not depend on the load.
   */
  private Set<AnomalyType> findAnomalies() {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    CheckResult result =
        Checker.check(
            new InMemoryHistory(history),
            CheckOptions.forModels(ConsistencyModel.SERIALIZABLE).withThreadCount(1));
    result.proofs().values().forEach(proofs -> ProofExplainer.explainProof(proofs.getFirst()));
    assertThat(
            Duration.ofNanos(
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos))
        .isLessThan(MAX_PROCESSOR_TIME);
    return result.proofs().keySet();
  }
}
