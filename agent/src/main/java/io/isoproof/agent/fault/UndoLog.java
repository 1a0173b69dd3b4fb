package io.isoproof.agent.fault;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.util.List;

/** The durable state of a {@link FaultStateMachine}. */
public interface UndoLog {
  /** Returns the entries that earlier incarnations appended, in order. */
  List<Entry> readEntries() throws IOException;

  /** Returns once {@code entry} is durable. */
  void appendEntry(Entry entry) throws IOException;

  /** One step that must survive a restart. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(Epoch.class),
    @JsonSubTypes.Type(Intent.class),
    @JsonSubTypes.Type(Resolution.class)
  })
  sealed interface Entry {}

  /** Requests with a lower epoch are rejected from here on. */
  record Epoch(long epoch) implements Entry {}

  /** The fault may be in effect from here on. */
  record Intent(long faultId, Fault fault) implements Entry {}

  /** The fault reached a final state. */
  record Resolution(FaultStatus status) implements Entry {}
}
