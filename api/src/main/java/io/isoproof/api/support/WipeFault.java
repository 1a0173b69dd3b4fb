package io.isoproof.api.support;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The fault {@code wipe}. A plugin that returns it from {@code getFaultTypes} declares that a node
 * keeps its data in its directory, that it rejoins when it is restarted on an empty one, and that
 * reads can be pinned to each voter.
 *
 * @param optionCheck as {@link #findOptionProblem}
 */
public record WipeFault(Function<Map<String, String>, Optional<String>> optionCheck)
    implements NodeFaultType {
  public WipeFault() {
    this(_ -> Optional.empty());
  }

  @Override
  public String getName() {
    return "wipe";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.REMOVES_NODE;
  }

  @Override
  public Optional<String> findOptionProblem(Map<String, String> options) {
    return optionCheck.apply(options);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException {
    return context.wipeNode();
  }
}
