package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultLogTest {
  private static final FaultSpecification PAUSE =
      new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.ALL);
  private static final long START_MILLIS = 2_000;
  private static final long DURATION_MILLIS = 5_000;

  private final FakeEffects effects = new FakeEffects();
  private final FaultLog faultLog =
      new FaultLog(
          effects, new FaultLog.Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(3)), List.of());

  private static FaultRecord createIntent(String... agents) {
    return FaultRecord.createIntent(1, PAUSE, List.of(agents), 0);
  }

  private void startFault(String... agents) {
    effects.clockMillis = START_MILLIS;
    faultLog.startFault(createIntent(agents), START_MILLIS, DURATION_MILLIS);
  }

  @Test
  void plannedFaultIsAppliedAtItsStartWithoutAnotherWrite() {
    faultLog.planFault(createIntent("a"));
    effects.acknowledgements.remove().run();
    faultLog.processTimers();
    assertThat(effects.applyRequests).isEmpty();
    assertThat(faultLog.listOpenFaults()).isEmpty();

    startFault("a");

    assertThat(effects.applyRequests).containsOnlyKeys("a");
    assertThat(effects.records).hasSize(1);
  }

  @Test
  void faultWhoseAgentsChangedWaitsUntilItsNewIntentIsDurable() {
    faultLog.planFault(createIntent("a"));
    startFault("b");

    effects.acknowledgements.remove().run();
    assertThat(effects.applyRequests).isEmpty();
    effects.acknowledgements.remove().run();

    assertThat(effects.applyRequests).containsOnlyKeys("b");
    assertThat(effects.readLog().getLoggedFaults()).containsExactly(createIntent("b"));
  }

  @Test
  void faultThatWasOnlyPlannedIsAbsentFromTheResults() {
    faultLog.planFault(createIntent("a"));

    faultLog.healAllFaults();
    effects.acknowledgements.remove().run();

    assertThat(effects.applyRequests).isEmpty();
    assertThat(effects.readLog().getFaults()).isEmpty();
  }

  @Test
  void recordHasTheLatenessOfTheRequestAndOfTheLastApplicationAndConfirmation() {
    startFault("a", "b");
    effects.clockMillis = START_MILLIS + 30;
    effects.acknowledgements.remove().run();

    confirmEffect("a", 200, 20);
    confirmEffect("b", 400, 300);

    FaultRecord fault = effects.readLog().getLoggedFaults().getFirst();
    assertThat(fault.timing()).isEqualTo(new FaultRecord.Timing(START_MILLIS, 30, 180));
    assertThat(fault.latenessMillis()).isEqualTo(400);
  }

  @Test
  void stallOfTheCoordinatorDoesNotCountTowardTheHealTimeout() {
    startFault("a");
    effects.acknowledgements.remove().run();
    confirmEffect("a", 0, 0);
    effects.expectsHeal = true;

    effects.clockMillis += Duration.ofMinutes(10).toMillis();
    faultLog.processTimers();
    assertThat(faultLog.listOpenFaults().getFirst().state()).isEqualTo(FaultState.APPLIED);

    for (int second = 0; second < 60; second++) {
      effects.clockMillis += 1_000;
      faultLog.processTimers();
    }
    assertThat(faultLog.listOpenFaults().getFirst().state()).isEqualTo(FaultState.STUCK);
  }

  @Test
  void recordNamesTheTargetsThatAnAgentMissed() {
    startFault("a");
    effects.acknowledgements.remove().run();

    effects
        .applyRequests
        .get("a")
        .accept(
            new FaultEffects.Reply(FaultStatus.State.APPLIED, "", null, 0, "n2: it is down", null));

    FaultRecord fault = effects.readLog().getLoggedFaults().getFirst();
    assertThat(fault.effective()).isTrue();
    assertThat(fault.detail()).isEqualTo("a: missed n2: it is down");
  }

  @ParameterizedTest
  @CsvSource({"170, true", "250, false"})
  void restartMayTakeItsStopTimeoutBeforeTheHealTimeoutBegins(
      int stopSeconds, boolean expectedEffect) {
    effects.stopTimeout = Duration.ofMinutes(3);
    effects.expectsHeal = true;
    startFault("a");
    effects.acknowledgements.remove().run();
    for (int second = 0; second < stopSeconds; second++) {
      effects.clockMillis += 1_000;
      faultLog.processTimers();
    }

    confirmEffect("a", 1_000L * stopSeconds, 1_000L * stopSeconds);

    assertThat(faultLog.listOpenFaults().getFirst().effective()).isEqualTo(expectedEffect);
    assertThat(
            AgentSession.selectTimeout(
                new AgentRequest.ApplyFault(
                    1,
                    new Fault.ProcessFault(FaultTypes.RESTART, List.of("n1")),
                    Duration.ofSeconds(1))))
        .isGreaterThan(effects.stopTimeout);
  }

  private void confirmEffect(String agent, long latenessMillis, long confirmationMillis) {
    effects.clockMillis = START_MILLIS + latenessMillis;
    effects
        .applyRequests
        .get(agent)
        .accept(new FaultEffects.Reply(FaultStatus.State.APPLIED, "", null, confirmationMillis));
  }

  private static final class FakeEffects implements NodelessFaultEffects {
    final List<ControlRecord> records = new ArrayList<>();
    final Queue<Runnable> acknowledgements = new ArrayDeque<>();
    final Map<String, Consumer<Reply>> applyRequests = new HashMap<>();
    long clockMillis;
    boolean expectsHeal;
    Duration stopTimeout = Duration.ZERO;

    @Override
    public Duration getStopTimeout(FaultSpecification fault) {
      return stopTimeout;
    }

    RunLog readLog() {
      return RunLog.decodeRecords(records.stream().map(ControlRecord::encodeJson).toList());
    }

    @Override
    public long getClockMillis() {
      return clockMillis;
    }

    @Override
    public long getWallTimeMillis() {
      return clockMillis;
    }

    @Override
    public void appendRecord(FaultRecord fault, Runnable onDurable) {
      records.add(fault);
      acknowledgements.add(onDurable);
    }

    @Override
    public void withdrawIntent(int faultId) {
      records.add(new ControlRecord.IntentWithdrawn(clockMillis, faultId));
    }

    @Override
    public void applyFault(
        String agent, FaultRecord fault, long leaseMillis, Consumer<Reply> onReply) {
      applyRequests.put(agent, onReply);
    }

    @Override
    public void healFault(String agent, FaultRecord fault, Consumer<Reply> onReply) {
      assertThat(expectsHeal).as("a heal request to %s is expected", agent).isTrue();
    }
  }
}
