package io.isoproof.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isoproof.databases.common.Installation;
import java.nio.file.Files;
import java.nio.file.Path;

/** The precondition of the tests that run a real database. */
final class InstalledDatabases {
  private InstalledDatabases() {}

  /**
   * Returns the installation's directory. Skips the test if it is absent, unless the variable CI is
   * set.
   */
  static Path assumeInstalled(String name) {
    Path directory = Installation.getParentDirectory().resolve(name).toAbsolutePath();
    assumeTrue(
        System.getenv("CI") != null || Files.isDirectory(directory),
        "this test needs: bin/install-database " + name);
    return directory;
  }
}
