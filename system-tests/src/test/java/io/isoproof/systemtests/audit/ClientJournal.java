package io.isoproof.systemtests.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.transport.Json;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One process's file of {@link ClientCall}s: a JSON line before each call and another after it.
 * Lines are not buffered, so they survive SIGKILL. Thread-safe.
 */
final class ClientJournal {
  private final String processId =
      (System.getProperty("sun.java.command").contains("Main agent") ? ClientCall.AGENT_PREFIX : "")
          + ProcessHandle.current().pid()
          + "-"
          + System.nanoTime();
  private final OutputStream output;

  ClientJournal(Path pathPrefix) {
    try {
      // Unlike a file channel, this stream stays open when a worker is interrupted.
      output = new FileOutputStream(pathPrefix + "." + processId + ".jsonl");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String getProcessId() {
    return processId;
  }

  synchronized void appendCall(ClientCall call) throws IOException {
    output.write((Json.MAPPER.writeValueAsString(call) + "\n").getBytes(UTF_8));
  }

  /** Returns the last state of each call in the journals among {@code files}, in start order. */
  static List<ClientCall> readCalls(List<Path> files) throws IOException {
    Map<String, ClientCall> callsById = new HashMap<>();
    for (Path file : files.stream().filter(path -> path.toString().endsWith(".jsonl")).toList()) {
      String text = Files.readString(file);
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        ClientCall call = Json.MAPPER.readValue(line, ClientCall.class);
        callsById.put(call.formatId(), call);
      }
    }
    return callsById.values().stream()
        .sorted(Comparator.comparingLong(ClientCall::startNanos))
        .toList();
  }
}
