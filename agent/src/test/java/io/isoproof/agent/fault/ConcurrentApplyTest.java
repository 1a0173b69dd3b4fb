package io.isoproof.agent.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Polling;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ConcurrentApplyTest {
  private final FutureTask<FaultStatus> duplicateRequest = new FutureTask<>(this::requestFault);
  private FaultStateMachine machine;

  @Test
  void duplicateRequestGetsTheResultOfAnApplicationWithoutEffect() throws Exception {
    FakeMachine fake = new FakeMachine();
    machine = FaultStateMachine.recover(fake, fake, () -> 0, fake);

    FaultStatus status = requestFault();

    assertThat(status.state()).isEqualTo(FaultStatus.State.NO_EFFECT);
    assertThat(duplicateRequest.get()).isEqualTo(status);
  }

  private FaultStatus requestFault() throws IOException {
    return machine.applyFault(1, 7, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")), 1_000);
  }

  /** Fails once the duplicate request waits for the fault's lock. */
  private final class FakeMachine
      implements FaultActuator, UndoLog, FaultStateMachine.ConcurrentMapper {
    @Override
    public List<Entry> readEntries() {
      return List.of();
    }

    @Override
    public void appendEntry(Entry entry) {}

    @Override
    public Effect applyFault(long faultId, Fault fault, long leaseMillis, Runnable onInjected)
        throws IOException {
      long threadId = Thread.ofPlatform().start(duplicateRequest).threadId();
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () ->
                      ManagementFactory.getThreadMXBean().getThreadInfo(threadId).getLockOwnerId()
                          == Thread.currentThread().threadId()))
          .isTrue();
      throw new IOException("not confirmed");
    }

    @Override
    public Optional<String> findLostEffect(long faultId, Fault fault) {
      return Optional.empty();
    }

    @Override
    public String undoFault(long faultId, Fault fault) {
      return "undone";
    }

    @Override
    public String formatUndoCommand(long faultId, Fault fault) {
      return "undo " + faultId;
    }

    @Override
    public <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
      return inputs.stream().map(function).toList();
    }
  }
}
