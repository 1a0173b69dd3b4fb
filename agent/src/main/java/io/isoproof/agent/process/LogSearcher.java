package io.isoproof.agent.process;

import io.isoproof.history.Texts;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Finds the lines of a log file that contain one of some regular expressions. */
final class LogSearcher {
  private static final int MAX_QUOTED_CHARACTER_COUNT = 500;

  private final List<Pattern> patterns;
  private final UnaryOperator<String> redactor;

  LogSearcher(List<String> patterns, UnaryOperator<String> redactor) {
    this.patterns = patterns.stream().map(Pattern::compile).toList();
    this.redactor = redactor;
  }

  /**
   * Returns the first matching line with its position and without secrets. The file may be missing.
   */
  Optional<String> findFirstMatch(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    // Unlike Files.newBufferedReader, this reader accepts bytes that are not UTF-8.
    try (LineNumberReader reader =
        new LineNumberReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      return reader
          .lines()
          .filter(line -> patterns.stream().anyMatch(pattern -> pattern.matcher(line).find()))
          .findFirst()
          .map(redactor)
          .map(
              line ->
                  "%s:%d: %s"
                      .formatted(
                          file.getFileName(),
                          reader.getLineNumber(),
                          Texts.truncateText(line, MAX_QUOTED_CHARACTER_COUNT)));
    }
  }
}
