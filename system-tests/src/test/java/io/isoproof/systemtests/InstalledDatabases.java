package io.isoproof.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isoproof.databases.common.Installation;
import java.nio.file.Files;

/** The precondition of the tests that run a real database. */
final class InstalledDatabases {
  private InstalledDatabases() {}

  /** Skips the test if the installation is absent. With the variable CI set, never skips it. */
  static void assumeInstalled(String name) {
    assumeTrue(
        System.getenv("CI") != null
            || Files.isDirectory(Installation.getParentDirectory().resolve(name)),
        "this test needs: bin/install-database " + name);
  }
}
