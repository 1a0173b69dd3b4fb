package io.isoproof.agent.log;

import io.isoproof.core.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.function.IOConsumer;

/** Finds the files that the path of a log stands for. */
public final class LogPaths {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{]");

  /** As in {@code server.log.1}, {@code server.log-20270108} and {@code error.log-old}. */
  private static final Pattern ROTATION_SUFFIX = Pattern.compile("[._-](\\d|old)");

  private static final Pattern COMPRESSED_NAME =
      Pattern.compile(".*\\.(gz|bz2|xz|zstd?|lz4|lzma|lzo|br|7z|zip|Z)");

  private LogPaths() {}

  /** Returns the regular files that match the absolute {@code path}, whose names may be globs. */
  public static List<Path> expandPath(Path path) throws IOException {
    return listMatches(path).stream().filter(Files::isRegularFile).toList();
  }

  /** Returns the files of {@link #expandPath} and their rotated forms. */
  public static List<Path> listAllFiles(Path path) throws IOException {
    List<Path> files = new ArrayList<>(listMatches(path));
    PathMatcher matcher = createNameMatcher(path);
    files.addAll(listSiblings(path, name -> isRotatedName(name.toString(), matcher)));
    return files.stream().distinct().filter(Files::isRegularFile).toList();
  }

  /** Returns the uncompressed files of {@code paths} that are no rotated form of any of them. */
  static List<Path> listCurrentFiles(List<Path> paths) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(listTextFiles(path));
    }
    for (Path path : paths) {
      PathMatcher matcher = createNameMatcher(path);
      files.removeIf(file -> isRotatedName(String.valueOf(file.getFileName()), matcher));
    }
    return files;
  }

  private static boolean isRotatedName(String name, PathMatcher matcher) {
    return ROTATION_SUFFIX
        .matcher(name)
        .results()
        .anyMatch(suffix -> matcher.matches(Path.of(name.substring(0, suffix.start()))));
  }

  private static boolean isGlob(Path path) {
    return GLOB_CHARACTER.matcher(path.toString()).find() && !Files.exists(path);
  }

  private static PathMatcher createNameMatcher(Path path) {
    return isGlob(path)
        ? path.getFileSystem().getPathMatcher("glob:" + path.getFileName())
        : name -> name.equals(path.getFileName());
  }

  static List<Path> listTextFiles(Path path) throws IOException {
    return listAllFiles(path).stream().filter(file -> !isCompressed(file)).toList();
  }

  static List<Path> listCompressedFiles(Path path) throws IOException {
    return listAllFiles(path).stream().filter(LogPaths::isCompressed).toList();
  }

  /** Passes the text of a compressed file to {@code reader}. */
  public static void readCompressed(Path file, IOConsumer<InputStream> reader) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
        InputStream text =
            new CompressorStreamFactory(/* decompressUntilEOF= */ true)
                .createCompressorInputStream(input)) {
      reader.accept(text);
    }
  }

  public static boolean isCompressed(Path file) {
    return COMPRESSED_NAME.matcher(file.toString()).matches();
  }

  private static List<Path> listMatches(Path path) throws IOException {
    return isGlob(path) ? listSiblings(path, createNameMatcher(path)::matches) : List.of(path);
  }

  /**
   * Lists the entries with an accepted name in each directory that matches the parent of a path.
   */
  private static List<Path> listSiblings(Path path, Predicate<Path> nameFilter) throws IOException {
    Path parent = path.getParent();
    List<Path> siblings = new ArrayList<>();
    for (Path directory : parent == null ? List.<Path>of() : listMatches(parent)) {
      DurableFiles.listDirectory(directory).stream()
          .filter(entry -> nameFilter.test(entry.getFileName()))
          .forEach(siblings::add);
    }
    return siblings;
  }
}
