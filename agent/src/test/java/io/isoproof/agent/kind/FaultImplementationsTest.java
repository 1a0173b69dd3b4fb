package io.isoproof.agent.kind;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import io.isoproof.core.fault.FaultTypes;
import org.junit.jupiter.api.Test;

class FaultImplementationsTest {
  @Test
  void everyDeclaredNodeFaultHasAnImplementation() {
    assertThat(FaultImplementations.NODE_FAULTS)
        .map(FaultType::getName)
        .isEqualTo(
            FaultTypes.BUILT_IN.stream()
                .filter(NodeFaultType.class::isInstance)
                .map(FaultType::getName)
                .toList());
  }

  @Test
  void exactlyTheVolumeFaultsRequireAVolume() {
    assertThat(FaultImplementations.NODE_FAULTS)
        .allSatisfy(
            type ->
                assertThat(FaultTypes.requiresVolume(type.getName()))
                    .isEqualTo(type instanceof VolumeFault));
  }
}
