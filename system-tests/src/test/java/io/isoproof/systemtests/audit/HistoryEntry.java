package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.run.RunHistory;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.transport.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One transaction as Isoproof reports it.
 *
 * @param callId the {@link ClientCall#formatId} in its completion, or null if none was recorded
 * @param invocationLine its position in the export, whose line order is the asserted real-time
 *     order
 */
record HistoryEntry(
    String id,
    String callId,
    long process,
    String outcome,
    boolean sweep,
    String node,
    List<Operation> operations,
    int invocationLine,
    int completionLine) {

  /**
   * Returns the transactions of {@code isoproof export} in rank order. Ranks and processes come
   * from {@link RunHistory}, because an export renumbers processes.
   */
  static List<HistoryEntry> readEntries(Path runDirectory) throws Exception {
    IsoproofProcess.Result export =
        IsoproofProcess.runCommand(
            runDirectory.getParent(), "export", runDirectory, "--format=jsonl");
    assertThat(export.exitCode()).as(export.standardError()).isZero();
    Map<String, Long> processesById = readProcesses(runDirectory);
    Map<String, HistoryEntry> entriesById = new HashMap<>();
    Map<Long, Integer> openInvocationLines = new HashMap<>();
    List<String> lines = export.standardOutput().lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      JsonNode line = Json.MAPPER.readTree(lines.get(index));
      long exportedProcess = line.get("process").asLong();
      if (line.get("type").asText().equals("invoke")) {
        assertThat(openInvocationLines.put(exportedProcess, index))
            .as("open invocation before %s", line)
            .isNull();
      } else if (line.has("id")) {
        String id = line.get("id").asText();
        HistoryEntry entry =
            parseCompletion(
                line, processesById.get(id), openInvocationLines.remove(exportedProcess), index);
        assertThat(entriesById.put(id, entry)).as("duplicate of %s", line).isNull();
      }
    }
    assertThat(openInvocationLines).as("exported invocations without a completion").isEmpty();
    assertThat(entriesById.size()).as("exported transaction count").isEqualTo(processesById.size());
    return processesById.keySet().stream().map(entriesById::get).toList();
  }

  private static HistoryEntry parseCompletion(
      JsonNode line, long process, int invocationLine, int completionLine) {
    return new HistoryEntry(
        line.get("id").asText(),
        line.path("database-transaction-id").textValue(),
        process,
        line.get("type").asText(),
        line.has("isoproof"),
        line.path("node").asText(),
        parseOperations(line),
        invocationLine,
        completionLine);
  }

  private static List<Operation> parseOperations(JsonNode line) {
    List<Operation> operations = new ArrayList<>();
    for (JsonNode fields : line.get("value")) {
      operations.add(Operation.parseOperation(fields.get(0), fields.get(1), fields.get(2)));
    }
    Map.of("by-range", "key-range", "by-index", "secondary-index")
        .forEach(
            (field, pattern) -> {
              for (JsonNode index : line.path(field)) {
                operations.set(index.asInt(), operations.get(index.asInt()).withQuery(pattern));
              }
            });
    return operations;
  }

  private static Map<String, Long> readProcesses(Path runDirectory) {
    Map<String, Long> processesById = new LinkedHashMap<>();
    try (RunHistory history = RunHistory.open(runDirectory)) {
      for (int block = 0; block < history.getBlockCount(); block++) {
        for (RecordedTransaction transaction : history.readTransactions(block)) {
          processesById.put(transaction.id(), transaction.process());
        }
      }
    }
    return processesById;
  }
}
