package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * What a fault does to the machine.
 *
 * @param target a node's name, or for {@link Kind#FILTERED} the fault ID in the packet filter
 */
record FaultEffect(Kind kind, String target) {
  enum Kind {
    DOWN,
    STOPPED,
    FILTERED
  }

  /** Returns the observable effects of a fault in a control record or in {@code results.json}. */
  static List<FaultEffect> listEffects(JsonNode fault) {
    JsonNode specification = fault.get("specification");
    String kind = specification.get("kind").asText();
    if (kind.equals("partition")) {
      return List.of(new FaultEffect(Kind.FILTERED, fault.get("id").asText()));
    }
    // The agent stops a process tree before it kills it.
    List<Kind> kinds =
        kind.equals("pause") ? List.of(Kind.STOPPED) : List.of(Kind.STOPPED, Kind.DOWN);
    return specification
        .get("targets")
        .valueStream()
        .flatMap(target -> kinds.stream().map(effect -> new FaultEffect(effect, target.asText())))
        .toList();
  }
}
