package io.isoproof.core.fault;

import io.isoproof.api.FaultParameter;
import io.isoproof.api.LinkFaultType;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Drops every packet on the links that its shape selects. */
final class PartitionFault implements LinkFaultType {
  @Override
  public String getName() {
    return "partition";
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(PartitionShape.PARAMETER);
  }

  @Override
  public String applyFault(LinkControl links, Map<String, String> parameters) throws IOException {
    return links.cutLinks();
  }
}
