package io.isoproof.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An undo log in JSON Lines. Each entry starts with a line break, so a torn write never damages the
 * next entry. A torn entry was never acted on, and is skipped. An epoch is the name of an empty
 * file instead, which a full disk still accepts. Its state machine serializes calls.
 */
final class FileUndoLog implements UndoLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileUndoLog.class);
  private static final String EPOCH_PREFIX = "epoch-";

  private final Path directory;
  private final Path file;

  FileUndoLog(Path directory) {
    this.directory = directory;
    this.file = directory.resolve("undo.jsonl");
  }

  @Override
  public List<Entry> readEntries() throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path path : DurableFiles.listDirectory(directory)) {
      String name = path.getFileName().toString();
      if (name.matches(EPOCH_PREFIX + "\\d+")) {
        entries.add(new Epoch(Long.parseLong(name.substring(EPOCH_PREFIX.length()))));
      }
    }
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    for (String line : text.lines().filter(line -> !line.isBlank()).toList()) {
      try {
        entries.add(Json.MAPPER.readValue(line, Entry.class));
      } catch (JsonProcessingException e) {
        LOGGER.warn("Skipping a torn entry in {}: {}", file, e.getOriginalMessage());
      }
    }
    return entries;
  }

  @Override
  public void appendEntry(Entry entry) throws IOException {
    if (entry instanceof Epoch(long epoch)) {
      Files.write(directory.resolve(EPOCH_PREFIX + epoch), new byte[0]);
    } else {
      Files.writeString(file, "\n" + Json.MAPPER.writeValueAsString(entry), CREATE, APPEND, DSYNC);
    }
    DurableFiles.syncPath(directory);
  }
}
