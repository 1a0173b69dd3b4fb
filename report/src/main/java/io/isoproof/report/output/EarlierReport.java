package io.isoproof.report.output;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.checker.Verdict;
import io.isoproof.report.CheckReport;
import io.isoproof.report.JunitXml;
import io.isoproof.report.ProofFile;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunResults;
import io.isoproof.report.html.HtmlReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The report that an output directory already has. Its proofs are the files that its results.json
 * lists, if they are unchanged. Every other file in the proof directories is the user's.
 *
 * @param verdict unknown if the directory has no results
 * @param isPassing whether its exit code is 0
 * @param proofDigests the listed digests, by path
 */
record EarlierReport(
    Path directory, Verdict verdict, boolean isPassing, Map<String, String> proofDigests) {
  private static final String ARCHIVE_DIRECTORY = "earlier-reports";

  static EarlierReport readReport(Path directory) throws IOException {
    EarlierReport absent = new EarlierReport(directory, Verdict.UNKNOWN, false, Map.of());
    if (!Files.isRegularFile(directory.resolve(ResultsJson.FILE_NAME))) {
      return absent;
    }
    try {
      RunResults results = ResultsJson.readResults(directory);
      return new EarlierReport(
          directory, results.verdict(), results.outcome().isPassing(), results.proofFiles());
    } catch (JsonProcessingException _) {
      return absent;
    }
  }

  boolean isValid() {
    return verdict == Verdict.VALID || isPassing;
  }

  /** Returns the user's files, except those that equal the proof that {@code next} puts there. */
  Set<String> listUserFiles(CheckReport next) throws IOException {
    Set<String> paths = new HashSet<>();
    for (String path : listPaths()) {
      if (!isOwnProof(path)) {
        paths.add(path);
      }
    }
    for (ProofFile file : next.listAllProofFiles()) {
      if (paths.contains(file.path()) && hasDigest(file.path(), file.computeDigest())) {
        paths.remove(file.path());
      }
    }
    return paths;
  }

  /**
   * Copies this report to {@code earlier-reports/N} if it proves an anomaly with a proof that is
   * not among those of {@code next}.
   */
  void archiveUnlessRepeated(EarlierReport next) throws IOException {
    Set<String> nextDigests = next.listAnomalyDigests();
    List<String> paths = listOwnProofs();
    if (paths.stream()
        .filter(EarlierReport::provesAnomaly)
        .allMatch(path -> nextDigests.contains(proofDigests.get(path)))) {
      return;
    }
    int number = 1;
    while (Files.exists(directory.resolve(ARCHIVE_DIRECTORY, Integer.toString(number)))) {
      number++;
    }
    Path archive = directory.resolve(ARCHIVE_DIRECTORY, Integer.toString(number));
    for (String path :
        Stream.concat(paths.stream(), Stream.of(HtmlReport.FILE_NAME, ResultsJson.FILE_NAME))
            .filter(candidate -> Files.exists(directory.resolve(candidate)))
            .toList()) {
      Files.createDirectories(archive.resolve(path).getParent());
      Files.copy(directory.resolve(path), archive.resolve(path));
    }
  }

  Set<String> listAnomalyDigests() {
    return proofDigests.entrySet().stream()
        .filter(proof -> provesAnomaly(proof.getKey()))
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private static boolean provesAnomaly(String path) {
    return path.startsWith(ProofFile.DIRECTORY + "/");
  }

  /** Deletes results.json last, because a repetition needs it. */
  void deleteFiles() throws IOException {
    Files.deleteIfExists(directory.resolve(JunitXml.FILE_NAME));
    for (String path : listOwnProofs()) {
      Files.delete(directory.resolve(path));
    }
    Files.deleteIfExists(directory.resolve(HtmlReport.FILE_NAME));
    Files.deleteIfExists(directory.resolve(ResultsJson.FILE_NAME));
  }

  private List<String> listOwnProofs() throws IOException {
    List<String> paths = new ArrayList<>();
    for (String path : listPaths()) {
      if (isOwnProof(path)) {
        paths.add(path);
      }
    }
    return paths;
  }

  private boolean isOwnProof(String path) throws IOException {
    String digest = proofDigests.get(path);
    return digest != null && hasDigest(path, digest);
  }

  private boolean hasDigest(String path, String digest) throws IOException {
    Path file = directory.resolve(path);
    try {
      return Files.isRegularFile(file) && ProofFile.computeDigest(file).equals(digest);
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  List<String> listPaths() throws IOException {
    List<String> paths = new ArrayList<>();
    for (String name : List.of(ProofFile.DIRECTORY, ProofFile.PERMITTED_DIRECTORY)) {
      if (Files.isDirectory(directory.resolve(name))) {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
          files.forEach(file -> paths.add(name + "/" + file.getFileName()));
        }
      }
    }
    return paths;
  }
}
