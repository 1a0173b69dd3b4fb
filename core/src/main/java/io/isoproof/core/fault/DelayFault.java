package io.isoproof.core.fault;

import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultParameter.DurationRange;
import io.isoproof.api.LinkFaultType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Delays each packet on all links between a target and another node. */
final class DelayFault implements LinkFaultType {
  private static final Duration MAX_LATENCY = Duration.ofSeconds(10);
  private static final DurationRange LATENCY =
      new DurationRange("latency", Duration.ofMillis(1), MAX_LATENCY, Duration.ofMillis(100));
  private static final DurationRange JITTER =
      new DurationRange("jitter", Duration.ZERO, MAX_LATENCY, Duration.ZERO);

  @Override
  public String getName() {
    return "delay";
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(LATENCY, JITTER);
  }

  @Override
  public Optional<String> findParameterProblem(Map<String, String> parameters) {
    return JITTER.getValue(parameters).compareTo(LATENCY.getValue(parameters)) <= 0
        ? Optional.empty()
        : Optional.of(
            "the jitter of %s exceeds the latency of %s. Lower the jitter, or raise the latency"
                .formatted(parameters.get(JITTER.name()), parameters.get(LATENCY.name())));
  }

  @Override
  public String applyFault(LinkControl links, Map<String, String> parameters) throws IOException {
    return links.delayPackets(LATENCY.getValue(parameters), JITTER.getValue(parameters));
  }
}
