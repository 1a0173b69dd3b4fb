package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.history.HistorySource;

/**
 * The client process of a quoted transaction.
 *
 * @param value a {@link Long}, or the {@link String} that the history wrote instead of an integer
 */
public record ProofProcess(@JsonValue Object value) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public ProofProcess {
    value =
        switch (value) {
          case Integer number -> number.longValue();
          case Long _, String _ -> value;
          default ->
              throw new IllegalArgumentException(
                  "process must be a 64-bit integer or a string, but is " + value);
        };
  }

  /** Returns the process that has the ID {@code process} in {@code history}. */
  public static ProofProcess fromId(HistorySource history, long process) {
    String name = history.formatProcess(process);
    return new ProofProcess(name.equals(Long.toString(process)) ? process : name);
  }

  /** Replaces the ID of a named process, which released proofs quote, with its name. */
  public ProofProcess resolveName(HistorySource history) {
    return value instanceof Long process ? fromId(history, process) : this;
  }

  @Override
  public String toString() {
    return value.toString();
  }
}
