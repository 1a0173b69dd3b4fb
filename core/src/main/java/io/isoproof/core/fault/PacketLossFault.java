package io.isoproof.core.fault;

import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultParameter.IntegerRange;
import io.isoproof.api.LinkFaultType;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Drops packets at random on all links between a target and another node. */
final class PacketLossFault implements LinkFaultType {
  private static final IntegerRange LOSS_PERCENT = new IntegerRange("loss-percent", 1, 99, 20);

  @Override
  public String getName() {
    return "packet-loss";
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(LOSS_PERCENT);
  }

  @Override
  public String applyFault(LinkControl links, Map<String, String> parameters) throws IOException {
    return links.dropPackets(LOSS_PERCENT.getValue(parameters) / 100.0);
  }
}
