package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiRepositoryTest {
  @TempDir private Path directory;

  @ExtendedTest
  @Test
  void repositoryHasTheClassesSourcesAndJavadocOfTheApi() throws Exception {
    ProcessBuilder script =
        new ProcessBuilder(
            IsoproofProcess.HOME.resolve("bin/build-api-repository").toString(), ".");
    script.environment().put("ISOPROOF_SKIP_BUILD", "1");
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, script)) {
      assertThat(process.awaitResult().exitCode()).isZero();
    }

    Path versionDirectory =
        DurableFiles.listDirectory(directory.resolve("io/isoproof/isoproof-api")).getFirst();
    String version = versionDirectory.getFileName().toString();
    String prefix = versionDirectory.resolve("isoproof-api-" + version).toString();
    assertThat(listEntries(prefix + ".jar")).contains("io/isoproof/api/DatabasePlugin.class");
    assertThat(listEntries(prefix + "-sources.jar"))
        .contains("io/isoproof/api/DatabasePlugin.java");
    assertThat(listEntries(prefix + "-javadoc.jar"))
        .contains("io/isoproof/api/DatabasePlugin.html");
    assertThat(Files.readString(Path.of(prefix + ".pom")))
        .contains("<version>" + version + "</version>")
        .doesNotContain("<parent>");
    assertThat(Files.readString(IsoproofProcess.HOME.resolve("docs/plugins.md")))
        .contains("<version>" + version + "</version>");
  }

  private static List<String> listEntries(String jarPath) throws Exception {
    try (ZipFile jar = new ZipFile(jarPath)) {
      return jar.stream().map(ZipEntry::getName).toList();
    }
  }
}
