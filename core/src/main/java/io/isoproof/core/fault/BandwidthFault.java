package io.isoproof.core.fault;

import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultParameter.IntegerRange;
import io.isoproof.api.LinkFaultType;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Limits the throughput of each link between a target and another node. */
final class BandwidthFault implements LinkFaultType {
  private static final IntegerRange KBIT_PER_SECOND =
      new IntegerRange("kbit-per-second", 10, 1_000_000, 1_000);

  @Override
  public String getName() {
    return "bandwidth";
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(KBIT_PER_SECOND);
  }

  @Override
  public String applyFault(LinkControl links, Map<String, String> parameters) throws IOException {
    return links.limitBandwidth(KBIT_PER_SECOND.getValue(parameters) * 1_000L);
  }
}
