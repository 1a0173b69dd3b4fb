package io.isoproof.cli;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.RunHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Opens the history that a command-line argument names. */
final class HistoryInput {
  private static final Path STANDARD_INPUT = Path.of("-");

  private HistoryInput() {}

  /** Opens a history with the default options. */
  static HistorySource openHistory(Path path) {
    return openHistory(path, new JepsenOptions(null, null));
  }

  /** Opens a run directory, a Jepsen file, or for {@code -} a Jepsen history on standard input. */
  static HistorySource openHistory(Path path, JepsenOptions options) {
    try {
      return Files.isDirectory(path) ? openRun(path, options) : readJepsenHistory(path, options);
    } catch (IOException | UncheckedIOException | HistoryFormatException exception) {
      throw FileErrors.createBadInput(path, exception);
    }
  }

  static JepsenHistory readJepsenHistory(Path path, JepsenOptions options) {
    try {
      return path.equals(STANDARD_INPUT)
          ? JepsenHistory.readStream(StandardInput.openStream(), options)
          : JepsenHistory.readFile(path, options);
    } catch (IOException | HistoryFormatException exception) {
      throw FileErrors.createBadInput(path, exception);
    }
  }

  private static HistorySource openRun(Path directory, JepsenOptions options) throws IOException {
    if (!RunHistory.isRunDirectory(directory)) {
      Optional<DividedRun> run = DividedRun.findRun(directory);
      if (run.isPresent()) {
        throw run.get().createAmbiguityError();
      }
      throw new BadInputException(
          directory
              + " is not a run directory: it has no recorded history."
              + " For a Jepsen test, name its history file, such as history.edn.");
    }
    rejectClockSkew(directory, options);
    return RunHistory.open(directory);
  }

  static void rejectClockSkew(Path directory, JepsenOptions options) {
    if (options.clockSkew() != null) {
      throw new BadInputException(
          "--clock-skew applies to Jepsen files only; " + directory + " has measured clock bounds");
    }
  }
}
