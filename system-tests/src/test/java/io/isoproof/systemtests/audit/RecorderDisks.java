package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Replaces the directories of a running test's recorders, and reads faults from them. Thread-safe.
 */
final class RecorderDisks {
  private final Path scratchDirectory;
  private final Function<String, Path> runDirectoryByRecorder;
  private final Map<String, Map<Integer, JsonNode>> faultsByRecorder = new TreeMap<>();
  private final Map<Integer, Long> healMillisByFault = new HashMap<>();
  private final Set<Path> scannedSegments = new HashSet<>();

  RecorderDisks(Path runDirectory, int recorderCount) {
    this(runDirectory.getParent(), _ -> runDirectory, recorderCount);
  }

  RecorderDisks(
      Path scratchDirectory, Function<String, Path> runDirectoryByRecorder, int recorderCount) {
    this.scratchDirectory = scratchDirectory;
    this.runDirectoryByRecorder = runDirectoryByRecorder;
    IntStream.rangeClosed(1, recorderCount)
        .forEach(number -> faultsByRecorder.put("r" + number, new HashMap<>()));
  }

  List<String> listNames() {
    return List.copyOf(faultsByRecorder.keySet());
  }

  Path resolveDirectory(String name) {
    return runDirectoryByRecorder.apply(name).resolve("recorders").resolve(name);
  }

  Path createEmptyDisk() throws IOException {
    return Files.createTempDirectory(scratchDirectory, "disk");
  }

  /**
   * Gives the stopped recorder {@code name} the files in {@code replacement} instead of its own.
   */
  synchronized void replaceDisk(String name, Path replacement) throws IOException {
    scanDisk(name);
    Files.move(resolveDirectory(name), createEmptyDisk().resolve("removed"));
    Files.move(replacement, resolveDirectory(name));
    scannedSegments.clear();
  }

  /**
   * Returns how many recorders have ever stored a fault that has {@code effect} and that no record
   * gives as healed before {@code timeMillis}.
   */
  synchronized int countCopies(FaultEffect effect, long timeMillis) throws IOException {
    for (String name : listNames()) {
      scanDisk(name);
    }
    Predicate<JsonNode> explainsEffect =
        fault ->
            FaultEffect.listEffects(fault).contains(effect)
                && healMillisByFault.getOrDefault(fault.get("id").asInt(), Long.MAX_VALUE)
                    >= timeMillis;
    return (int)
        faultsByRecorder.values().stream()
            .filter(faults -> faults.values().stream().anyMatch(explainsEffect))
            .count();
  }

  private void scanDisk(String name) throws IOException {
    for (Path file : Directories.listFiles(resolveDirectory(name))) {
      try {
        for (Batch batch : readNewBatches(file)) {
          if (batch.stream() < 0) {
            addFaults(name, batch);
          }
        }
      } catch (NoSuchFileException _) {
        // Compaction replaced this log with a segment after the listing.
        scanDisk(name);
        return;
      }
    }
  }

  private List<Batch> readNewBatches(Path file) throws IOException {
    if (file.toString().endsWith(".log")) {
      return LogFormat.scanLog(Files.readAllBytes(file)).batches();
    }
    return file.toString().endsWith(".segment") && scannedSegments.add(file)
        ? Segments.decode(Files.readAllBytes(file))
        : List.of();
  }

  private void addFaults(String name, Batch batch) throws IOException {
    for (String json : batch.readControlRecords()) {
      JsonNode record = Json.MAPPER.readTree(json);
      if (record.hasNonNull("healedAtMillis")) {
        healMillisByFault.merge(
            record.get("id").asInt(), record.get("healedAtMillis").asLong(), Math::min);
      }
      if (record.path("type").asText().equals("FaultRecord")) {
        faultsByRecorder.get(name).put(record.get("id").asInt(), record);
      }
    }
  }
}
