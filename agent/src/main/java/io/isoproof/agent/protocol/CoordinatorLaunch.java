package io.isoproof.agent.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first input line of {@code isoproof coordinator --cell}: the root's request, and the agent's
 * own settings.
 */
public record CoordinatorLaunch(
    AgentRequest.StartCoordinator request,
    @Nullable String credentials,
    List<String> pluginJars,
    Map<String, Map<String, String>> databaseOptions) {
  /** Omits the options, which hold command text. */
  @Override
  public String toString() {
    return "CoordinatorLaunch[" + request + "]";
  }
}
