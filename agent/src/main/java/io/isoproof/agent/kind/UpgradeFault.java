package io.isoproof.agent.kind;

import io.isoproof.agent.service.ProcessFaultContext;
import io.isoproof.api.FaultContext;
import io.isoproof.api.PluginOption;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.NodeFaultDeclaration;
import java.io.IOException;
import java.util.Objects;

/** One step of a rolling upgrade: stops a node cleanly, and changes the version of its starts. */
final class UpgradeFault extends NodeFaultDeclaration {
  UpgradeFault() {
    super(FaultTypes.UPGRADE);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.stopNode();
  }

  /** An undo precedes the start even if the agent dies, so a stopped node is always upgraded. */
  @Override
  public String undoFault(FaultContext context) throws IOException {
    if (!ProcessFaultContext.holdsNode(context)) {
      return "";
    }
    String version = Objects.requireNonNull(context.getParameters().get(PluginOption.VERSION));
    ProcessFaultContext.getControl(context).setUpgradedVersion(version);
    return "has version " + version;
  }
}
