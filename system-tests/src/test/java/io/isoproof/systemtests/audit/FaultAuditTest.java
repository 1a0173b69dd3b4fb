package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that each check of {@link FaultAudit} accepts a true log and rejects a false one. */
class FaultAuditTest {
  private static final String HEALED = "\"state\": \"healed\"";
  private static final String TIMES =
      """
      "effective": true, "detail": null, "intended-at-millis": 1000, "applied-at-millis": 3000,
      "healed-at-millis": 5000
      """;
  private static final String STUCK = "\"state\": \"stuck\", \"undo-command\": \"kill -CONT 1234\"";

  @Test
  void reportsAnEffectThatOnlyAMinorityHadLogged() throws IOException {
    assertThat(createAudit("n1", 2, HEALED).findUnloggedEffects(3, 99)).isEmpty();
    assertThat(createAudit("n1", 1, HEALED).findUnloggedEffects(3, 99)).hasSize(1);
  }

  @Test
  void reportsAnEffectThatTheResultsOmit() throws IOException {
    assertThat(createAudit("n2", 3, HEALED).findUnloggedEffects(3, 99)).hasSize(1);
  }

  @Test
  void reportsAnEffectDuringTheSweepUnlessItIsStuck() throws IOException {
    assertThat(createAudit("n1", 3, HEALED).findUnhealedEffects(25, 30)).isEmpty();
    assertThat(createAudit("n1", 3, STUCK).findUnhealedEffects(15, 30)).isEmpty();
    assertThat(createAudit("n1", 3, HEALED).findUnhealedEffects(15, 30)).hasSize(1);
  }

  @Test
  void reportsAFaultThatIsNeitherHealedNorStuckWithACommand() throws IOException {
    assertThat(createAudit("n1", 3, HEALED).findOpenFaults()).isEmpty();
    assertThat(createAudit("n1", 3, STUCK).findOpenFaults()).isEmpty();
    assertThat(createAudit("n1", 3, "\"state\": \"stuck\"").findOpenFaults()).hasSize(1);
    assertThat(createAudit("n1", 3, "\"state\": \"applied\"").findOpenFaults()).hasSize(1);
  }

  @Test
  void reportsAnEffectThatOutlastsItsReportedHeal() throws IOException {
    FaultAudit audit = createAudit("n1", 3, TIMES);
    assertThat(audit.findEffectsAfterHeal(99, 4_000)).isEmpty();
    assertThat(audit.findEffectsAfterHeal(99, 6_000)).hasSize(1);
  }

  @Test
  void reportsAnEffectiveFaultThatWasNotObserved() throws IOException {
    assertThat(createAudit("n1", 3, TIMES).findUnobservedFaults(4_000)).isEmpty();
    assertThat(createAudit("n2", 3, TIMES).findUnobservedFaults(4_000)).hasSize(1);
  }

  /** Reports a pause of n1, and observes {@code stoppedNode} stopped from time 10 to time 20. */
  private static FaultAudit createAudit(String stoppedNode, int loggedCopyCount, String stateFields)
      throws IOException {
    FaultEffect effect = new FaultEffect(FaultEffect.Kind.STOPPED, stoppedNode);
    String faults =
        """
        [{"id": 1, "specification": {"kind": "pause", "targets": ["n1"]}, %s}]
        """
            .formatted(stateFields);
    return new FaultAudit(
        List.of(new FaultObservation(effect, 10, 20, loggedCopyCount)),
        Json.MAPPER.readTree(faults));
  }
}
