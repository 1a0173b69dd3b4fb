package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.UndoLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileUndoLogTest {
  @Test
  void tornEntryHidesNeitherEarlierNorLaterEntries(@TempDir Path directory) throws IOException {
    UndoLog.Entry earlier = new UndoLog.Intent(0, new Fault.Pause(List.of("n1")));
    UndoLog.Entry later = new UndoLog.Intent(1, new Fault.ClockOffset(List.of("n1"), -5));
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
