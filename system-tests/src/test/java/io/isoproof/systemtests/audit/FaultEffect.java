package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a fault does to the machine.
 *
 * @param target a node's name, or the fault ID for {@link Kind#FILTERED} and {@link Kind#MARKED}
 */
record FaultEffect(Kind kind, String target) {
  enum Kind {
    DOWN,
    STOPPED,
    FILTERED,
    /** A thread of the node waits for its frozen file system. */
    STALLED,
    FULL,
    /** The loop device of the node's volume rejects requests. */
    FENCED,
    /** A fault's own code has created its {@link MarkingFault marker}. */
    MARKED
  }

  /** Returns the observable effects of a fault in a control record or in {@code results.json}. */
  static List<FaultEffect> listEffects(JsonNode fault) {
    JsonNode specification = fault.get("specification");
    // The agent stops a process tree before it kills it.
    List<Kind> kinds =
        switch (specification.get("kind").asText()) {
          case "partition", "packet-loss", "delay", "bandwidth" -> List.of(Kind.FILTERED);
          case "pause" -> List.of(Kind.STOPPED);
          case "crash", "restart" -> List.of(Kind.STOPPED, Kind.DOWN);
          case "power-loss", "disk-error" -> List.of(Kind.FENCED, Kind.STOPPED, Kind.DOWN);
          case "disk-stall" -> List.of(Kind.STALLED);
          case "disk-full" -> List.of(Kind.FULL, Kind.DOWN);
          case "step-down", AuditedFaults.IMPAIRING_KIND -> List.of(Kind.MARKED);
          default -> List.of(Kind.MARKED, Kind.STOPPED, Kind.DOWN);
        };
    return kinds.stream()
        .flatMap(
            kind ->
                (kind == Kind.FILTERED || kind == Kind.MARKED
                        ? Stream.of(fault.get("id"))
                        : specification.get("targets").valueStream())
                    .map(target -> new FaultEffect(kind, target.asText())))
        .toList();
  }
}
