package io.isoproof.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultCoverageTest {
  @Test
  void onlyEffectiveFaultsOnTheDatabaseTestAnything() {
    assertThat(
            describeUntested(
                createFault(FaultTypes.PARTITION, TargetRole.DATABASE, true, "n1"),
                createFault(FaultTypes.PAUSE, TargetRole.DATABASE, false, "n1"),
                createFault(FaultTypes.CRASH, TargetRole.RECORDER, true, "r1")))
        .isEqualTo(
            "fsync (needs power-loss on a majority), crashes, pauses, clock-offsets, disk-faults");
  }

  @Test
  void powerLossTestsFsyncOnlyOnAMajority() {
    assertThat(
            describeUntested(createFault(FaultTypes.POWER_LOSS, TargetRole.DATABASE, true, "n1")))
        .startsWith("fsync")
        .doesNotContain("crashes");
    assertThat(
            describeUntested(
                createFault(FaultTypes.POWER_LOSS, TargetRole.DATABASE, true, "n1", "n3")))
        .startsWith("pauses");
  }

  @Test
  void powerLossThatMissesTargetsLeavesFsyncUntested() {
    FaultRecord fault =
        createFault(FaultTypes.POWER_LOSS, TargetRole.DATABASE, true, "n1", "n2", "n3");

    assertThat(describeUntested(fault.withDetail("missed n1: it is starting; n2: it is starting")))
        .startsWith("fsync");
    assertThat(describeUntested(fault.toStuck("n1 is not ready", null))).startsWith("pauses");
  }

  private static String describeUntested(FaultRecord... faults) {
    return FaultCoverage.formatSubjects(FaultCoverage.listUntested(List.of(faults), 3));
  }

  private static FaultRecord createFault(
      FaultType type, TargetRole role, boolean effective, String... targets) {
    FaultSpecification specification =
        new FaultSpecification(type, role, TargetSelector.ANY)
            .withTargets(TargetSelector.NAMED, List.of(targets));
    return FaultRecord.createIntent(1, specification, List.of("agent"), 0)
        .toApplied(0, 0, null, effective, null);
  }
}
