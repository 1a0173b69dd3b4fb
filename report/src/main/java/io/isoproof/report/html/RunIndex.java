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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The page that lists the runs in a directory, and the model of index.jte. Immutable. */
public final class RunIndex {
  public static final String FILE_NAME = "index.html";

  /** Identifies an index page that may be replaced. */
  public static final String GENERATOR = "isoproof-run-index";

  private static final String DEFAULT_DIRECTORY_NAME = "runs";

  private final List<RunSummary> runs;
  private final Map<List<String>, String> marksByDirectoryAndType = new HashMap<>();

  public RunIndex(List<RunSummary> runsInTimeOrder) {
    runs = runsInTimeOrder.reversed();
    Map<String, Set<String>> seenTypesByTest = new HashMap<>();
    Map<String, Set<String>> currentTypesByTest = new HashMap<>();
    for (RunSummary run : runsInTimeOrder) {
      Set<String> seenTypes = seenTypesByTest.computeIfAbsent(run.testName(), _ -> new HashSet<>());
      Set<String> currentTypes =
          currentTypesByTest.computeIfAbsent(run.testName(), _ -> new HashSet<>());
      if (run.hasVerdict()) {
        currentTypes.retainAll(run.anomalyTypes());
      }
      for (String type : run.anomalyTypes()) {
        if (currentTypes.add(type)) {
          marksByDirectoryAndType.put(
              List.of(run.directoryName(), type), seenTypes.add(type) ? "new" : "returned");
        }
      }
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

  /**
   * Returns {@code new} if no earlier run of the same test has {@code anomalyType}, and {@code
   * returned} if a run with a verdict has lacked it since it last occurred.
   */
  public Optional<String> findMark(RunSummary run, String anomalyType) {
    return Optional.ofNullable(
        marksByDirectoryAndType.get(List.of(run.directoryName(), anomalyType)));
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
