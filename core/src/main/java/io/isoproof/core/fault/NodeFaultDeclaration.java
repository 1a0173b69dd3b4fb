package io.isoproof.core.fault;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.List;

/**
 * What a test file, a schedule and a report know of a kind of fault on nodes. Only the agent's
 * subclasses can apply one.
 */
public class NodeFaultDeclaration implements NodeFaultType {
  private final String name;
  private final FaultEffect effect;
  private final List<FaultParameter> parameters;

  NodeFaultDeclaration(String name, FaultEffect effect, FaultParameter... parameters) {
    this(name, effect, List.of(parameters));
  }

  NodeFaultDeclaration(String name, FaultEffect effect, List<FaultParameter> parameters) {
    this.name = name;
    this.effect = effect;
    this.parameters = parameters;
  }

  protected NodeFaultDeclaration(FaultType declaration) {
    this(declaration.getName(), declaration.getEffect(), declaration.getParameters());
  }

  @Override
  public final String getName() {
    return name;
  }

  @Override
  public final FaultEffect getEffect() {
    return effect;
  }

  @Override
  public final List<FaultParameter> getParameters() {
    return parameters;
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    throw new UnsupportedOperationException("only an agent applies a fault of kind " + name);
  }

  @Override
  public final String toString() {
    return name;
  }
}
