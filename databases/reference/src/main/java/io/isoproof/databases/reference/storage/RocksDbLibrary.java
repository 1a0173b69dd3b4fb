package io.isoproof.databases.reference.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library. RocksDB's own loader inflates and writes its 17 MB at each start,
 * by default to a temporary file that a crash leaks. Thread-safe.
 */
final class RocksDbLibrary {
  private RocksDbLibrary() {}

  /** Loads the library from {@code directory}, unless this process has loaded it already. */
  static synchronized void loadLibrary(Path directory) throws IOException {
    if (RocksDB.rocksdbVersion() == null) {
      extractLibrary(directory);
      RocksDB.loadLibrary(List.of(directory.toAbsolutePath().toString()));
    }
  }

  /** Returns the library's file. It replaces a copy that is damaged or of another version. */
  static Path extractLibrary(Path directory) throws IOException {
    String resourceName = Environment.getJniLibraryFileName("rocksdb");
    URL resource = RocksDB.class.getResource("/" + resourceName);
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
      throw new IOException("No jar on the class path has " + resourceName);
    }
    // RocksDB.loadLibrary(paths) expects another name than the jar has.
    Path file = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(file) || computeChecksum(file) != connection.getJarEntry().getCrc()) {
      try (InputStream input = connection.getInputStream()) {
        Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return file;
  }

  private static long computeChecksum(Path file) throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }
}
