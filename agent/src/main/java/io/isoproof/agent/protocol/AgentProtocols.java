package io.isoproof.agent.protocol;

import io.isoproof.transport.Protocol;
import java.time.Duration;
import java.util.List;

/** The two ends of the connection that an agent opens to a coordinator. */
public final class AgentProtocols {
  public static final String SCOPE = "coordinator";
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  public static final Protocol AGENT =
      new Protocol(SCOPE, List.of(AgentRequest.class), IDLE_TIMEOUT);
  public static final Protocol COORDINATOR =
      new Protocol(SCOPE, List.of(CoordinatorRequest.class), IDLE_TIMEOUT);

  private AgentProtocols() {}
}
