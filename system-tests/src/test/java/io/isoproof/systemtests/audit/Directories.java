package io.isoproof.systemtests.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on directories without subdirectories. */
final class Directories {
  private Directories() {}

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  static void copyFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : listFiles(source)) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
  }
}
