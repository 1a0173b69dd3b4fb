package io.isoproof.cli;

import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.proof.verify.HistoryVerifier;
import io.isoproof.proof.verify.ProofVerifier;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks proof files. */
@Command(
    name = "verify",
    description = "Checks proofs of anomalies, independently of the checker.",
    footer = {
      "%nExit code: 0 every proof holds, 1 one is rejected, 254 a file is unreadable.",
      "%nExamples:",
      "  isoproof verify runs/TIMESTAMP/proofs/*.json",
      "  isoproof verify --explain --history runs/TIMESTAMP runs/TIMESTAMP/proofs"
    })
@SuppressWarnings("NullAway.Init")
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Parameters(
      arity = "1..*",
      paramLabel = "PROOF",
      description = "A proof file, or a directory that holds proof files, proofs/ or cells/.")
  private List<Path> paths;

  @Option(
      names = "--history",
      paramLabel = "PATH",
      description =
          "Also confirm the quoted transactions and any claim of absence against this run directory or Jepsen file.")
  private @Nullable Path historyPath;

  @Option(names = "--explain", description = "Explain each proof that holds in sentences.")
  private boolean explain;

  @Mixin private JepsenInputOptions inputOptions;

  @Override
  public Integer call() {
    List<Path> files = paths.stream().flatMap(path -> listProofFiles(path).stream()).toList();
    if (historyPath == null) {
      return verifyFiles(files, null) ? ExitCode.VALID : ExitCode.INVALID;
    }
    boolean allHold = true;
    for (Map.Entry<Path, List<Path>> entry : groupByHistory(files, historyPath).entrySet()) {
      try (HistorySource history =
          HistoryInput.openHistory(entry.getKey(), inputOptions.createOptions())) {
        allHold &= verifyFiles(entry.getValue(), new HistoryVerifier(history));
      }
    }
    return allHold ? ExitCode.VALID : ExitCode.INVALID;
  }

  /** In a run with cells, a proof belongs to the cell that its path names. */
  private static Map<Path, List<Path>> groupByHistory(List<Path> files, Path history) {
    return DividedRun.findRun(history)
        .<Map<Path, List<Path>>>map(
            run ->
                files.stream()
                    .collect(
                        Collectors.groupingBy(
                            run::findCellOfProof, LinkedHashMap::new, Collectors.toList())))
        .orElse(Map.of(history, files));
  }

  private boolean verifyFiles(List<Path> files, @Nullable HistoryVerifier historyVerifier) {
    boolean allHold = true;
    for (Path file : files) {
      allHold &= verifyFile(file, historyVerifier);
    }
    return allHold;
  }

  private boolean verifyFile(Path file, @Nullable HistoryVerifier historyVerifier) {
    PrintWriter output = specification.commandLine().getOut();
    try {
      Proof proof = ProofJson.readProof(file);
      ProofVerifier.verifyProof(proof);
      String scope = "";
      if (historyVerifier != null) {
        historyVerifier.confirmProof(proof);
        scope = ", confirmed against the history";
      } else if (proof.type() == AnomalyType.GARBAGE_READ) {
        scope = " if no transaction appended the element; pass --history to confirm that";
      }
      if (proof.type() == AnomalyType.LOST_WRITE && proof.assumesCommittedReads()) {
        scope = " if the database forbids dirty reads" + scope;
      }
      output.println(file + ": " + proof.type() + " holds" + scope);
      if (explain) {
        output.println(ProofExplainer.explainProof(proof).toPlainText());
      }
      return true;
    } catch (InvalidProofException exception) {
      output.println(
          Sentence.replaceControlCharacters(file + ": rejected: " + exception.getMessage()));
      return false;
    } catch (IOException exception) {
      throw FileErrors.createBadInput(file, exception);
    }
  }

  private static List<Path> listProofFiles(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    Path proofs = path.resolve("proofs");
    Path cells = path.resolve(RunFiles.CELLS_DIRECTORY);
    Path directory = Files.isDirectory(proofs) ? proofs : path;
    List<Path> files =
        (Files.isDirectory(cells)
                ? listEntries(cells).stream().map(cell -> cell.resolve("proofs"))
                : Stream.of(directory))
            .filter(Files::isDirectory)
            .flatMap(parent -> listEntries(parent).stream())
            .filter(entry -> entry.toString().endsWith(".json"))
            .toList();
    if (files.isEmpty()) {
      throw new BadInputException(
          Files.isDirectory(cells)
              ? path + ": no cell has a proof"
              : directory + ": the directory has no .json file");
    }
    return files;
  }

  private static List<Path> listEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    } catch (IOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }
}
