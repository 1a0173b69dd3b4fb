package io.isoproof.agent.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.isoproof.agent.fault.FaultStatus.State;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FaultStateMachineTest {
  private static final Fault FAULT = new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1"));
  private static final long LEASE_MILLIS = 1_000;

  private final FakeMachine fake = new FakeMachine();
  private FaultStateMachine machine;

  @BeforeEach
  void restartAgent() throws IOException {
    machine =
        FaultStateMachine.recover(
            fake, fake, () -> fake.clockMillis, FaultStateMachineTest::mapInOrder);
    machine.healRecoveredFaults();
  }

  private static <T, R> List<R> mapInOrder(List<T> inputs, Function<T, R> function) {
    return inputs.stream().map(function).toList();
  }

  private State applyFault(long epoch, long faultId) throws IOException {
    return machine.applyFault(epoch, faultId, FAULT, LEASE_MILLIS).state();
  }

  @Test
  void statusSeparatesTheConfirmationTimeFromTheInjectionTime() throws IOException {
    fake.injectionMillis = 40;
    fake.confirmationMillis = 250;

    assertThat(machine.applyFault(1, 7, FAULT, LEASE_MILLIS).confirmationMillis()).isEqualTo(250);
  }

  @Test
  void replyToAHealHasTheTimeSinceTheInjectionEvenAfterTheLeaseHasExpired() throws IOException {
    applyFault(1, 7);
    fake.clockMillis += LEASE_MILLIS;
    machine.expireLeases(Runnable::run);
    fake.clockMillis += 300;

    assertThat(machine.healFault(1, 7).confirmationMillis()).isEqualTo(LEASE_MILLIS + 300);
    assertThat(machine.healFault(1, 8).confirmationMillis()).isZero();
  }

  @Test
  void lostEffectIsReportedOnceWithItsExtentAndRepeatedInTheReplyToTheHeal() throws IOException {
    applyFault(1, 7);
    assertThat(machine.detectLostEffects()).isFalse();
    fake.clockMillis += 600;
    fake.activeFaultIds.clear();

    assertThat(machine.detectLostEffects()).isTrue();
    fake.clockMillis += 300;

    assertThat(machine.detectLostEffects()).isFalse();
    assertThat(machine.getActiveFaults())
        .map(FaultStatus::state, FaultStatus::detail, FaultStatus::interruption)
        .containsExactly(
            tuple(
                State.INTERRUPTED,
                "it was resumed, after 0.6 s",
                new FaultStatus.Interruption("it was resumed", 600L)));
    assertThat(machine.healFault(1, 7).interruption().formatDescription())
        .isEqualTo("it was resumed, after 0.6 s");
  }

  @Test
  void healDetectsAnEffectThatWasLostSinceTheLastCheck() throws IOException {
    applyFault(1, 7);
    fake.activeFaultIds.clear();

    assertThat(machine.healFault(1, 7).interruption().cause()).startsWith("it was resumed");
  }

  @Test
  void healDuringACheckIsNoLostEffect() throws IOException {
    applyFault(1, 7);
    fake.duringWatch =
        () -> {
          fake.duringWatch = () -> {};
          machine.healAllFaults("requested");
        };

    assertThat(machine.detectLostEffects()).isFalse();
    assertThat(machine.healFault(1, 7).interruption()).isNull();
  }

  @Test
  void duplicateRequestAppliesTheFaultOnce() throws IOException {
    assertThat(applyFault(1, 7)).isEqualTo(State.APPLIED);
    assertThat(applyFault(1, 7)).isEqualTo(State.APPLIED);
    assertThat(fake.activeFaultIds).containsExactly(7L);
  }

  @Test
  void applyThatArrivesAfterItsHealIsRejectedEvenAfterARestart() throws IOException {
    machine.healFault(1, 7);
    restartAgent();
    assertThat(applyFault(1, 7)).isEqualTo(State.HEALED);
    assertThat(fake.activeFaultIds).isEmpty();
  }

  @Test
  void restartHealsAFaultThatWasAppliedAfterAFailedWriteOfItsHeal() throws IOException {
    fake.entries.add(new UndoLog.Resolution(new FaultStatus(7, State.HEALED, "never applied")));
    applyFault(1, 7);
    restartAgent();
    assertThat(fake.activeFaultIds).isEmpty();
  }

  @Test
  void staleEpochIsRejectedEvenAfterARestart() throws IOException {
    machine.acceptEpoch(2);
    restartAgent();
    assertThatThrownBy(() -> applyFault(1, 7)).isInstanceOf(StaleEpochException.class);
    assertThatThrownBy(() -> machine.healFault(1, 7)).isInstanceOf(StaleEpochException.class);
  }

  @Test
  void faultIsHealedWhenItsLeaseExpiresAndNotBefore() throws IOException {
    applyFault(1, 7);
    fake.clockMillis = LEASE_MILLIS - 1;
    machine.expireLeases(Runnable::run);
    assertThat(fake.activeFaultIds).containsExactly(7L);
    fake.clockMillis++;
    machine.expireLeases(Runnable::run);
    assertThat(fake.activeFaultIds).isEmpty();
  }

  @Test
  void restartHealsEveryOpenFault() throws IOException {
    applyFault(1, 7);
    applyFault(1, 8);
    restartAgent();
    assertThat(fake.activeFaultIds).isEmpty();
    assertThat(machine.getActiveFaults()).isEmpty();
  }

  /** The agent connects to its coordinator only after this call. */
  @Test
  void restartDoesNotWaitForASlowHeal() throws Exception {
    applyFault(1, 7);
    CompletableFuture<Boolean> healEnd = new CompletableFuture<>();
    FaultStateMachine.ConcurrentMapper slowMapper =
        new FaultStateMachine.ConcurrentMapper() {
          @Override
          public <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
            healEnd.join();
            return mapInOrder(inputs, function);
          }
        };
    FutureTask<FaultStateMachine> recovery =
        new FutureTask<>(() -> FaultStateMachine.recover(fake, fake, () -> 0, slowMapper));
    Thread.startVirtualThread(recovery);

    try {
      assertThat(recovery.get(2, TimeUnit.SECONDS).getEpoch()).isOne();
    } finally {
      healEnd.complete(true);
    }
  }

  @Test
  void unconfirmedFaultIsUndoneAndReportedAsWithoutEffect() throws IOException {
    fake.confirmationFails = true;
    assertThat(applyFault(1, 7)).isEqualTo(State.NO_EFFECT);
    assertThat(fake.activeFaultIds).isEmpty();
  }

  @Test
  void stuckFaultHasAnUndoCommandAndIsRetried() throws IOException {
    applyFault(1, 7);
    fake.undoFails = true;
    assertThat(machine.healFault(1, 7))
        .isEqualTo(new FaultStatus(7, State.STUCK, "undo failed", "undo 7", 0));
    fake.undoFails = false;
    fake.clockMillis += FaultStateMachine.RETRY_INTERVAL_MILLIS;
    machine.expireLeases(Runnable::run);
    assertThat(fake.activeFaultIds).isEmpty();
  }

  @Test
  void fullDiskPreventsApplyingButNotFencingOrHealing() throws IOException {
    applyFault(1, 7);
    fake.diskFull = true;
    assertThat(applyFault(1, 8)).isEqualTo(State.NO_EFFECT);
    assertThat(fake.activeFaultIds).containsExactly(7L);
    assertThat(machine.healFault(1, 8)).isEqualTo(new FaultStatus(8, State.NO_EFFECT, "disk full"));
    assertThatThrownBy(() -> machine.acceptEpoch(2)).hasMessage("disk full");
    assertThatThrownBy(() -> applyFault(2, 9)).hasMessage("disk full");
    assertThatThrownBy(() -> applyFault(1, 9)).isInstanceOf(StaleEpochException.class);
    assertThat(machine.healFault(2, 7).state()).isEqualTo(State.HEALED);
    assertThat(fake.activeFaultIds).isEmpty();

    fake.diskFull = false;
    restartAgent();
    assertThat(applyFault(2, 7)).isEqualTo(State.HEALED);
  }

  private static final class FakeMachine implements UndoLog, FaultActuator {
    final List<Entry> entries = new ArrayList<>();
    final List<Long> activeFaultIds = new ArrayList<>();
    long clockMillis;
    long injectionMillis;
    long confirmationMillis;
    boolean diskFull;
    boolean confirmationFails;
    boolean undoFails;
    Runnable duringWatch = () -> {};

    @Override
    public List<Entry> readEntries() {
      return List.copyOf(entries);
    }

    @Override
    public void appendEntry(Entry entry) throws IOException {
      failIf(diskFull, "disk full");
      entries.add(entry);
    }

    @Override
    public Effect applyFault(long faultId, Fault fault, long leaseMillis, Runnable onInjected)
        throws IOException {
      assertThat(entries).as("the log before the effect").contains(new Intent(faultId, fault));
      clockMillis += injectionMillis;
      activeFaultIds.add(faultId);
      onInjected.run();
      clockMillis += confirmationMillis;
      failIf(confirmationFails, "not confirmed");
      return new Effect("applied", null);
    }

    @Override
    public Optional<String> findLostEffect(long faultId, Fault fault) {
      duringWatch.run();
      return Optional.of("it was resumed").filter(_ -> !activeFaultIds.contains(faultId));
    }

    @Override
    public String undoFault(long faultId, Fault fault) throws IOException {
      failIf(undoFails, "undo failed");
      activeFaultIds.remove(faultId);
      return "undone";
    }

    @Override
    public String formatUndoCommand(long faultId, Fault fault) {
      return "undo " + faultId;
    }

    private static void failIf(boolean condition, String message) throws IOException {
      if (condition) {
        throw new IOException(message);
      }
    }
  }
}
