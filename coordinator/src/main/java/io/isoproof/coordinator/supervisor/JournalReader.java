package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.ControlLog;
import io.isoproof.run.log.ControlRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Moves entries of the agents' journals into the run log. An agent keeps an entry until its record
 * is durable, so a successor logs again what it cannot be sure of, and the log drops the duplicate.
 * Owned by the event loop.
 */
final class JournalReader {
  private record EventKey(String agent, String processName, long eventId) {}

  private final ControlLog log;
  private final Map<EventKey, Boolean> durabilityByEvent = new HashMap<>();

  JournalReader(ControlLog log) {
    this.log = log;
  }

  /** Call it for each report of {@code event}. It calls {@code converter} at most once. */
  void logEvent(
      AgentSession agent,
      String processName,
      ProcessEvent event,
      Supplier<ControlRecord> converter) {
    if (log.getEpoch() == 0) {
      return;
    }
    EventKey key = new EventKey(agent.getName(), processName, event.id());
    Boolean durable = durabilityByEvent.putIfAbsent(key, false);
    if (durable == null) {
      log.appendRecord(converter.get(), () -> durabilityByEvent.put(key, true));
    } else if (durable) {
      agent.postRequest(new AgentRequest.AcknowledgeEvent(processName, event.id()));
    }
  }
}
