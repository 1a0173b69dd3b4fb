package io.isoproof.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginsTest {
  private static final String PLUGIN_SOURCE =
      """
      import io.isoproof.api.*;
      public class UserPlugin implements DatabasePlugin {
        public String getName() { return org.assertj.core.api.Assertions.getVersionOfUser(); }
        public Database openDatabase(Cluster cluster) { return null; }
      }
      """;

  /** Another version of a library that is on the class path. */
  private static final String LIBRARY_SOURCE =
      """
      package org.assertj.core.api;
      public class Assertions {
        public static String getVersionOfUser() { return "user"; }
      }
      """;

  private final ClassLoader contextLoader = Thread.currentThread().getContextClassLoader();

  @TempDir private Path directory;

  @AfterEach
  void restoreContextLoader() {
    Thread.currentThread().setContextClassLoader(contextLoader);
  }

  @Test
  void prefersTheLibrariesOfTheJarButNotItsCopyOfTheApi() throws Exception {
    DatabasePlugin plugin = Plugins.loadPlugin("user", List.of(buildJar("UserPlugin")));

    assertThat(Thread.currentThread().getContextClassLoader().loadClass("UserPlugin"))
        .isEqualTo(plugin.getClass());
  }

  @Test
  void listsTheAvailablePluginsForAnUnknownName() throws IOException {
    List<Path> jars = List.of(buildJar("UserPlugin"));

    assertThatThrownBy(() -> Plugins.loadPlugin("other", jars))
        .hasMessageEndingWith("available: user");
  }

  @Test
  void namesAListedClassThatTheJarLacks() throws IOException {
    assertRejected(buildJar("MisspelledPlugin"), "MisspelledPlugin");
  }

  @Test
  void rejectsAFileThatIsMissingOrNoJar() throws IOException {
    assertRejected(directory.resolve("missing.jar"), "missing.jar");
    assertRejected(Files.writeString(directory.resolve("text.jar"), "text"), "text.jar");
  }

  private static void assertRejected(Path jar, String expectedText) {
    assertThatThrownBy(() -> Plugins.loadPlugins(List.of(jar)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  private Path buildJar(String listedClassName) throws IOException {
    Path classes = directory.resolve("classes");
    Files.writeString(
        Files.createDirectories(classes.resolve("META-INF/services"))
            .resolve(DatabasePlugin.class.getName()),
        listedClassName + "\r\n");
    runTool(
        "javac",
        "-d",
        classes,
        Files.writeString(directory.resolve("UserPlugin.java"), PLUGIN_SOURCE),
        Files.writeString(directory.resolve("Assertions.java"), LIBRARY_SOURCE));
    try (InputStream apiClass = DatabasePlugin.class.getResourceAsStream("DatabasePlugin.class")) {
      Files.copy(
          apiClass,
          Files.createDirectories(classes.resolve("io/isoproof/api"))
              .resolve("DatabasePlugin.class"));
    }
    Path jar = directory.resolve("plugin.jar");
    runTool("jar", "--create", "--file", jar, "-C", classes, ".");
    return jar;
  }

  private static void runTool(String name, Object... arguments) {
    assertThat(
            ToolProvider.findFirst(name)
                .orElseThrow()
                .run(
                    System.out,
                    System.err,
                    Stream.of(arguments).map(String::valueOf).toArray(String[]::new)))
        .isZero();
  }
}
