package io.isoproof.databases.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstallationTest {
  @TempDir private Path directory;

  private static Installation selectInstallation(Map<String, String> options) {
    return Installation.selectInstallation("postgresql", new Cluster("run", List.of(), options));
  }

  @Test
  void selectsTheDirectoryOfTheVersion() {
    assertThat(selectInstallation(Map.of("version", "12.3")).directory())
        .isEqualTo(Installation.getParentDirectory().resolve("postgresql-12.3").toAbsolutePath());
  }

  @Test
  void namesTheInstallCommandOnlyForAMissingProgram() throws IOException {
    Path program = Files.createFile(directory.resolve("postgres"));
    Installation installation =
        selectInstallation(Map.of("version", "18", "installation-directory", directory.toString()));

    assertThat(installation.requireFile("postgres")).isEqualTo(program.toString());
    assertThatThrownBy(() -> installation.requireFile("initdb"))
        .hasMessageContaining("bin/install-database postgresql-18");
  }

  @ParameterizedTest
  @ValueSource(strings = {"18/../other", "", "latest", "18."})
  void rejectsAVersionThatIsNotANumber(String version) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> selectInstallation(Map.of("version", version)))
        .withMessageContaining("option 'version'");
  }
}
