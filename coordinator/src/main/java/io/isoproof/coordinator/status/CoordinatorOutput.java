package io.isoproof.coordinator.status;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.transport.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A JSON line on the coordinator's standard output, which holds a message or a status. */
public record CoordinatorOutput(@Nullable String message, @Nullable RunStatus status) {
  public static void printMessage(String message) {
    new CoordinatorOutput(message, null).printLine();
  }

  public static void printStatus(RunStatus status) {
    new CoordinatorOutput(null, status).printLine();
  }

  /** Parses a line. Other text, such as a driver's or the JVM's, becomes a message. */
  public static CoordinatorOutput parseLine(String line) {
    try {
      return requireNonNullElse(
          Json.MAPPER.readValue(line, CoordinatorOutput.class), new CoordinatorOutput(line, null));
    } catch (IOException _) {
      return new CoordinatorOutput(line, null);
    }
  }

  private void printLine() {
    System.out.println(Json.MAPPER.<JsonNode>valueToTree(this));
  }
}
