package io.isoproof.databases.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes the files through which a server gets its credentials. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} with one that only its owner can read, and returns it. */
  public static Path writeFile(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    return Files.writeString(file, text);
  }
}
