package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveFilesTest {
  /** Matches a relative path that starts with a top-level directory of the checkout. */
  private static final Pattern PATH =
      Pattern.compile(
          "(?<![\\w/.])(\\.ci|bin|conf|deploy|docs|examples|journal|tools)/([\\w./-]*\\w)?");

  @Test
  void readmeNamesOnlyFilesOfTheArchive(@TempDir Path directory) throws Exception {
    assumeTrue(
        Files.exists(IsoproofProcess.HOME.resolve(".git")), "bin/package needs a Git checkout");
    ProcessBuilder script =
        new ProcessBuilder(IsoproofProcess.HOME.resolve("bin/build-archive-files").toString(), ".");
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, script)) {
      assertThat(process.awaitResult().exitCode()).isZero();
    }

    List<String> paths =
        PATH.matcher(Files.readString(directory.resolve("README.md")))
            .results()
            .map(match -> match.group())
            .toList();

    assertThat(paths).contains("bin/isoproof", "docs/plugins.md");
    assertThat(paths).filteredOn(path -> !Files.exists(directory.resolve(path))).isEmpty();
  }
}
