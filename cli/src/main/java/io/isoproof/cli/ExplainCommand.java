package io.isoproof.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.Proof;
import io.isoproof.report.Formats;
import io.isoproof.report.explain.BugBundle;
import io.isoproof.report.explain.BugSubject;
import io.isoproof.report.explain.KeyTimelines;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes the bundle for a bug report. */
@Command(
    name = "explain",
    description = "Writes a small bug report about one anomaly, for the database's developers.",
    footer = {
      "%nExit code: 0 the bundle is written, 254 bad input or nothing to explain.",
      "%nExamples:",
      "  isoproof explain runs/TIMESTAMP --directory bug-report",
      "  isoproof explain runs/TIMESTAMP proofs/G1a-1.json --directory bug-report"
    })
@SuppressWarnings("NullAway.Init")
final class ExplainCommand implements Runnable {
  @Spec private CommandSpec specification;

  @Parameters(
      index = "0",
      paramLabel = "RUN",
      description = "A run directory, or one of its cells.")
  private Path run;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PROOF",
      description =
          "One of the run's proofs; the path may be relative to RUN. Default: the first incident, or else the first finding.")
  private @Nullable Path proofPath;

  @Option(
      names = {"-d", "--directory"},
      required = true,
      paramLabel = "DIR",
      description = "Write the bundle here. It must be new or empty.")
  private Path directory;

  @Override
  public void run() {
    requireEmptyDirectory();
    BugSubject subject;
    BugBundle bundle;
    try {
      if (Files.isDirectory(run)) {
        new RunFiles(run).findWholeRun().requireInactive();
      }
      SubjectSelector.Selection selection = new SubjectSelector(run).selectSubject(proofPath);
      subject = selection.subject();
      ClusterSources sources = new ClusterSources(new RunFiles(selection.directory()), subject);
      bundle =
          BugBundle.assembleBundle(
              subject,
              sources.findCluster(),
              findTimelines(selection.directory(), subject.proof()),
              sources.createRedactor(),
              sources.listOmissions());
    } catch (ConfigurationException exception) {
      throw new BadInputException(String.valueOf(exception.getMessage()));
    } catch (IOException | UncheckedIOException | HistoryFormatException exception) {
      throw FileErrors.createBadInput(run, exception);
    }
    try {
      bundle.writeFiles(directory);
    } catch (IOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
    printSummary(subject, bundle);
  }

  private void requireEmptyDirectory() {
    if (!Files.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new BadInputException("--directory " + directory + " exists and is not a directory.");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new BadInputException(
            "--directory " + directory + " is not empty. Name a new or empty directory.");
      }
    } catch (IOException exception) {
      throw FileErrors.createBadInput(directory, exception);
    }
  }

  private static @Nullable KeyTimelines findTimelines(Path runDirectory, @Nullable Proof proof)
      throws IOException {
    if (proof == null) {
      return null;
    }
    if (!RunHistory.isRunDirectory(runDirectory)) {
      return findStoredTimelines(runDirectory);
    }
    try (HistorySource history = RunHistory.open(runDirectory)) {
      // A fetch can have failed part way.
      KeyTimelines stored = history.getGaps().isEmpty() ? null : findStoredTimelines(runDirectory);
      return stored != null ? stored : KeyTimelines.readFromHistory(history, proof);
    }
  }

  private static @Nullable KeyTimelines findStoredTimelines(Path runDirectory) throws IOException {
    try {
      return KeyTimelines.findStoredTimelines(runDirectory).orElse(null);
    } catch (JsonProcessingException exception) {
      throw new BadInputException(
          "%s is damaged: %s. Delete it, or run 'isoproof fetch' first."
              .formatted(
                  runDirectory.resolve(KeyTimelines.FILE_NAME), exception.getOriginalMessage()));
    }
  }

  private void printSummary(BugSubject subject, BugBundle bundle) {
    PrintWriter output = specification.commandLine().getOut();
    output.printf(
        "Explained %s%s in %d files, %s kB. Start with %s%n",
        subject.formatName(),
        subject.incident() == null ? "" : " of incident " + subject.incident().number(),
        bundle.listPaths().size(),
        Formats.formatCount(Math.ceilDiv(bundle.countBytes(), 1000)),
        directory.resolve(BugBundle.SUMMARY_FILE));
    bundle.listOmissions().forEach(omission -> output.println("  " + omission));
  }
}
