package io.isoproof.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the text files of a report. */
public final class TextFiles {
  private TextFiles() {}

  /** Creates or replaces {@code file} atomically, so that no reader sees a partial file. */
  public static void replaceFile(Path file, String content) throws IOException {
    Path temporary =
        file.resolveSibling("." + file.getFileName() + "." + ProcessHandle.current().pid());
    try {
      Files.write(temporary, content.getBytes(UTF_8));
      Files.move(temporary, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
