package io.isoproof.campaign;

import io.isoproof.run.config.TestFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * One combination of a test file's matrix.
 *
 * @param fileText the content of {@code file} when it was validated
 * @param overrides the command line's, and then the combination's. They may hold local options
 * @param declaresSeed false if the seed of {@code test} is only a placeholder
 */
public record PlannedTest(
    TestIdentity identity,
    Path file,
    String fileText,
    Map<String, String> overrides,
    TestFile test,
    boolean declaresSeed) {
  static String readText(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1);
  }

  /** Each run reads the file again, so it would test something else under this identity. */
  boolean hasChangedFile() {
    try {
      return !readText(file).equals(fileText);
    } catch (IOException _) {
      return true;
    }
  }
}
