package io.isoproof.coordinator.fault;

import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.run.schedule.FaultSpecification;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The effects of a fleet that has no database nodes, and whose agents all respond. */
interface NodelessFaultEffects extends FaultEffects {
  @Override
  default boolean isClockPending() {
    return false;
  }

  @Override
  default OptionalLong findInheritedStartMillis(int faultId) {
    return OptionalLong.empty();
  }

  @Override
  default String formatHealCommand(String agent) {
    return "isoproof heal /var/lib/" + agent;
  }

  @Override
  default Map<String, String> locateNodes(FaultSpecification fault) {
    return Map.of();
  }

  @Override
  default Optional<String> pollRejoin(String node, int faultId, long sinceMillis) {
    return Optional.empty();
  }

  @Override
  default Optional<String> pollRecovery(String node, long sinceMillis) {
    return Optional.empty();
  }

  @Override
  default boolean isAgentResponsive(String agent) {
    return true;
  }

  @Override
  default boolean isMachineLost(String agent) {
    return false;
  }

  @Override
  default OptionalLong findRestartMillis(String node) {
    return OptionalLong.empty();
  }

  @Override
  default long measureReportAgeMillis(String node) {
    return 0;
  }

  @Override
  default boolean isNodeExempt(String node, int clusterIndex) {
    return false;
  }

  @Override
  default Optional<Interruption> findEarlyEnd(String agent, int faultId, long sinceMillis) {
    return Optional.empty();
  }

  @Override
  default Duration getStopTimeout(FaultSpecification fault) {
    return Duration.ZERO;
  }
}
