package io.isoproof.coordinator.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** A JSON line on the coordinator's standard output, which holds a message or a status. */
public record CoordinatorOutput(@Nullable String message, @Nullable RunStatus status) {
  /** Not {@code System.out}, which a test with secrets redirects. */
  private static final PrintStream OUTPUT =
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8);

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
    OUTPUT.println(Json.MAPPER.<JsonNode>valueToTree(this));
  }
}
