package io.isoproof.benchmarks.check;

import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.HistoryGenerator;
import io.isoproof.benchmarks.generator.RunOptions;
import io.isoproof.benchmarks.generator.RunSimulation;
import io.isoproof.transport.Json;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory that holds one generated history and the output of its checks. One thread owns it.
 */
final class HistoryDirectory implements Closeable {
  private final GeneratorOptions options;
  private final Path directory;
  private final boolean isTemporary;

  /** Uses a subdirectory of {@code cacheDirectory}, or a temporary directory if that is null. */
  HistoryDirectory(GeneratorOptions options, String name, @Nullable Path cacheDirectory)
      throws IOException {
    this.options = options;
    isTemporary = cacheDirectory == null;
    directory =
        cacheDirectory == null
            ? Files.createTempDirectory("isoproof-benchmark")
            : Files.createDirectories(
                cacheDirectory.resolve(
                    "%s-%d-%08x"
                        .formatted(
                            name, options.transactionCount(), options.toString().hashCode())));
  }

  /** Returns the history in {@code format}, generating it unless it exists. */
  Path prepareHistory(HistoryFormat format, List<String> launcher)
      throws IOException, InterruptedException {
    Path history = directory.resolve(format == HistoryFormat.RUN ? "run" : "history." + format);
    if (Files.exists(history)) {
      return history;
    }
    Path partial = clearPath(history.getFileName() + ".partial");
    if (format == HistoryFormat.RUN) {
      HistoryGenerator.generateRun(options, partial);
    } else {
      List<String> command = new ArrayList<>(launcher);
      command.addAll(
          List.of(
              "export",
              prepareHistory(HistoryFormat.RUN, launcher).toString(),
              "--format",
              format.toString()));
      runCommand(command, Redirect.to(partial.toFile()));
    }
    return Files.move(partial, history);
  }

  /** Generates the history at {@link #getRunPath} unless it exists. */
  RunSimulation.Result prepareSimulatedRun(RunOptions runOptions) throws IOException {
    File resultFile = directory.resolve("simulation.json").toFile();
    if (!resultFile.exists()) {
      Json.MAPPER.writeValue(resultFile, RunSimulation.generateRun(runOptions, clearPath("run")));
    }
    return Json.MAPPER.readValue(resultFile, RunSimulation.Result.class);
  }

  Path getRunPath() {
    return directory.resolve("run");
  }

  /** Deletes the entry {@code name} of this directory if it exists, and returns its path. */
  Path clearPath(String name) throws IOException {
    Path root = directory.resolve(name);
    if (Files.exists(root)) {
      for (Path path : listTree(root)) {
        Files.delete(path);
      }
    }
    return root;
  }

  static List<Path> listFiles(Path root) throws IOException {
    return listTree(root).stream().filter(Files::isRegularFile).toList();
  }

  static long countBytes(Path root) throws IOException {
    return listFiles(root).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Removes the files under {@code root} from the page cache, which needs no privileges. */
  static void evictFromPageCache(Path root) throws IOException, InterruptedException {
    for (Path file : listFiles(root)) {
      runCommand(
          List.of(
              "dd",
              "of=" + file,
              "oflag=nocache",
              "conv=notrunc,fdatasync",
              "count=0",
              "status=none"),
          Redirect.DISCARD);
    }
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      clearPath("");
    }
  }

  /** Returns the paths under {@code root}, with each directory after its entries. */
  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }

  private static void runCommand(List<String> command, Redirect output)
      throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder(command)
            .redirectOutput(output)
            .redirectError(Redirect.INHERIT)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException(String.join(" ", command) + " exited with code " + exitCode);
    }
  }
}
