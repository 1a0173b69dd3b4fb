package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileUndoLogTest {
  @Test
  void tornEntryHidesNeitherEarlierNorLaterEntries(@TempDir Path directory) throws IOException {
    UndoLog.Entry earlier =
        new UndoLog.Intent(0, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")));
    UndoLog.Entry later =
        new UndoLog.Intent(
            1, new Fault.ProcessFault("clock-offset", Map.of("offset", "-5s"), List.of("n1")));
    new FileUndoLog(directory).appendEntry(earlier);
    Files.writeString(
        directory.resolve("undo.jsonl"), "\n{\"type\":\"Int\0\0", StandardOpenOption.APPEND);
    new FileUndoLog(directory).appendEntry(later);
    assertThat(new FileUndoLog(directory).readEntries()).containsExactly(earlier, later);
  }

  @Test
  void epochIsDurableWhileNothingCanBeAppended(@TempDir Path directory) throws IOException {
    Path unwritableFile = Files.createDirectory(directory.resolve("undo.jsonl"));
    new FileUndoLog(directory).appendEntry(new UndoLog.Epoch(3));
    Files.delete(unwritableFile);
    assertThat(new FileUndoLog(directory).readEntries()).containsExactly(new UndoLog.Epoch(3));
  }
}
