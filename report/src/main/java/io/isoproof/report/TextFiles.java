package io.isoproof.report;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.isoproof.proof.json.JsonDocuments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the text files of a report. */
public final class TextFiles {
  private TextFiles() {}

  /** Creates or replaces {@code file} atomically, so that no reader sees a partial file. */
  public static void replaceFile(Path file, String text) throws IOException {
    replaceFile(file, output -> output.write(text));
  }

  /** As {@link #replaceFile(Path, String)}. */
  public static void replaceFile(Path file, JsonDocuments.Content content) throws IOException {
    Path temporary =
        file.resolveSibling("." + file.getFileName() + "." + ProcessHandle.current().pid());
    try {
      JsonDocuments.writeContent(content, Files.newOutputStream(temporary));
      Files.move(temporary, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
