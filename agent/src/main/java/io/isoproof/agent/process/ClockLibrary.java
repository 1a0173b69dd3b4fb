package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ElfFile;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Provides the preloaded library that shifts a node's clock: the configured one, else the bundled
 * one if a C compiler is installed, else libfaketime, under which MongoDB 8 deadlocks.
 */
public final class ClockLibrary {
  private static final String LIBRARY_VARIABLE = "ISOPROOF_FAKETIME_LIBRARY";
  private static final String GO_SECTION = ".go.buildinfo";

  private ClockLibrary() {}

  /** Returns the remedy if this machine has no library. */
  public static Optional<String> findProblem() {
    try {
      if (!usesBundledLibrary()) {
        findInstalledLibrary();
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the library, and builds it in {@code directory} if necessary. Not thread-safe. */
  static Path obtainLibrary(Path directory) throws IOException {
    if (!usesBundledLibrary()) {
      return findInstalledLibrary();
    }
    Path library = directory.resolve("libclockoffset.so");
    if (!Files.exists(library)) {
      Path output = directory.resolve("libclockoffset.tmp");
      try (InputStream source =
          Objects.requireNonNull(ClockLibrary.class.getResourceAsStream("clock_offset.c"))) {
        Commands.runCommand(
            List.of("cc", "-O2", "-shared", "-fPIC", "-o", output.toString(), "-xc", "-", "-ldl"),
            new String(source.readAllBytes(), StandardCharsets.UTF_8));
      }
      DurableFiles.syncPath(output);
      Files.move(output, library, StandardCopyOption.ATOMIC_MOVE);
    }
    return library;
  }

  /**
   * Fails unless {@code servers} read their wall clock through the library.
   *
   * @param nodeName the name of the offset file in {@code directory}
   */
  static void confirmUse(Path directory, String nodeName, List<ProcessEntry> servers)
      throws IOException {
    if (servers.isEmpty()) {
      throw new IOException("no process listens on its port");
    }
    String libraryName = obtainLibrary(directory).getFileName().toString();
    for (ProcessEntry server : servers) {
      if (!server.hasMappedFile(libraryName)) {
        throw new IOException(
            "%s is not loaded in process %d: the program is statically linked, or a wrapper or service manager dropped LD_PRELOAD"
                .formatted(libraryName, server.pid()));
      }
      if (!Files.exists(Path.of("/proc/" + server.pid() + "/root" + directory.toAbsolutePath()))) {
        throw new IOException(
            "process %d has another root directory, so it cannot read its offset from %s"
                .formatted(server.pid(), directory));
      }
      if (ElfFile.readSectionNames(Path.of("/proc/" + server.pid() + "/exe"))
          .contains(GO_SECTION)) {
        throw new IOException(
            "process "
                + server.pid()
                + " is a Go program, which reads the clock without the C library");
      }
    }
    String offsetFile = "/" + directory.getFileName() + "/" + nodeName;
    if (usesBundledLibrary()
        && servers.stream().noneMatch(server -> server.hasMappedFile(offsetFile))) {
      throw new IOException(
          "process "
              + servers.getFirst().pid()
              + " has never read the wall clock through "
              + libraryName);
    }
  }

  private static boolean usesBundledLibrary() {
    return System.getenv(LIBRARY_VARIABLE) == null && Commands.findProgram("cc").isPresent();
  }

  private static Path findInstalledLibrary() throws IOException {
    List<Path> candidates = new ArrayList<>();
    String configured = System.getenv(LIBRARY_VARIABLE);
    if (configured != null) {
      candidates.add(Path.of(configured));
    } else {
      List<Path> roots = new ArrayList<>(DurableFiles.listDirectory(Path.of("/usr/lib")));
      roots.addAll(List.of(Path.of("/usr/lib"), Path.of("/usr/lib64"), Path.of("/usr/local/lib")));
      roots.forEach(root -> candidates.add(root.resolve("faketime/libfaketimeMT.so.1")));
    }
    return candidates.stream()
        .filter(Files::isReadable)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "clock offsets need the package gcc or libfaketime, or a readable file in "
                        + LIBRARY_VARIABLE))
        .toRealPath();
  }
}
