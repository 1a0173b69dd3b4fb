package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import org.junit.jupiter.api.Test;

class SkippedKindsTest {
  @Test
  void skippedCrashReplacesOnlyTheFirstOfOverlappingFaultsThatHaltNodes() {
    FaultSpecification crash = createFault(FaultTypes.CRASH, TargetSelector.PRIMARIES);
    FaultSpecification firstPause = createFault(FaultTypes.PAUSE, TargetSelector.ONE);
    FaultSpecification furtherPause = createFault(FaultTypes.PAUSE, TargetSelector.MINORITY);
    FaultSpecification offset = createFault(FaultTypes.CLOCK_OFFSET, TargetSelector.ONE);
    SkippedKinds kinds = new SkippedKinds(true);
    kinds.recordStart(firstPause);
    kinds.recordStart(offset);

    kinds.recordSkip(crash);

    assertThat(kinds.selectFault(firstPause)).isEqualTo(crash);
    assertThat(kinds.selectFault(furtherPause)).isEqualTo(furtherPause);
    assertThat(kinds.selectFault(offset)).isEqualTo(offset);
  }

  private static FaultSpecification createFault(FaultType type, TargetSelector selector) {
    return new FaultSpecification(type, TargetRole.DATABASE, selector);
  }
}
