package io.isoproof.report.html;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.isoproof.report.ResultsJson;
import io.isoproof.report.TextFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The page that lists the runs in a directory, and the model of index.jte. Immutable. */
public final class RunIndex {
  public static final String FILE_NAME = "index.html";

  /** Identifies an index page that may be replaced. */
  public static final String GENERATOR = "isoproof-run-index";

  private static final String DEFAULT_DIRECTORY_NAME = "runs";

  private final List<RunSummary> runs;
  private final Map<List<String>, RunSummary> firstRunsByTestAndType = new HashMap<>();

  private RunIndex(List<RunSummary> runsInTimeOrder) {
    runs = runsInTimeOrder.reversed();
    for (RunSummary run : runsInTimeOrder) {
      run.anomalyTypes()
          .forEach(type -> firstRunsByTestAndType.putIfAbsent(List.of(run.testName(), type), run));
    }
  }

  /** Writes the index of the runs in {@code directory} if it has any, and returns their number. */
  public static int writeIndex(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file) && !isGeneratedIndex(file)) {
      throw new FileSystemException(
          file.toString(), null, "holds an index.html that isoproof did not write");
    }
    List<RunSummary> runs = readRuns(directory);
    if (!runs.isEmpty()) {
      TextFiles.replaceFile(file, Templates.renderTemplate("index.jte", new RunIndex(runs)));
    }
    return runs.size();
  }

  /** Updates the index beside a run if there is one, or creates it in a directory named runs. */
  public static void refreshParentIndex(Path runDirectory) throws IOException {
    Path parent = runDirectory.toRealPath().getParent();
    if (parent == null || !Files.isWritable(parent)) {
      return;
    }
    Path file = parent.resolve(FILE_NAME);
    if (Files.exists(file) ? isGeneratedIndex(file) : parent.endsWith(DEFAULT_DIRECTORY_NAME)) {
      writeIndex(parent);
    }
  }

  /** Returns the runs, newest first. */
  public List<RunSummary> getRuns() {
    return runs;
  }

  /** Returns whether no earlier run of the same test has an anomaly of this type. */
  public boolean isNewType(RunSummary run, String anomalyType) {
    return run.equals(firstRunsByTestAndType.get(List.of(run.testName(), anomalyType)));
  }

  private static List<RunSummary> readRuns(Path directory) throws IOException {
    List<RunSummary> runs = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory, RunIndex::isRun)) {
      for (Path child : children) {
        long modifiedMillis = Files.getLastModifiedTime(child).toMillis();
        String name = child.getFileName().toString();
        // One missing or damaged file must not hide the other runs.
        runs.add(
            ResultsJson.findResults(child)
                .map(results -> RunSummary.summarizeResults(name, results, modifiedMillis))
                .orElseGet(() -> RunSummary.createUnfinished(name, modifiedMillis)));
      }
    }
    runs.sort(
        Comparator.comparingLong(RunSummary::startMillis).thenComparing(RunSummary::directoryName));
    return runs;
  }

  private static boolean isRun(Path path) {
    return Files.isDirectory(path, NOFOLLOW_LINKS)
        && (Files.exists(path.resolve(ResultsJson.FILE_NAME))
            || Files.exists(path.resolve("recorders")));
  }

  private static boolean isGeneratedIndex(Path file) throws IOException {
    return Files.isReadable(file) && Files.readString(file, ISO_8859_1).contains(GENERATOR);
  }
}
