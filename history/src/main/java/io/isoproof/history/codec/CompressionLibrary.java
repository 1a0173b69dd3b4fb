package io.isoproof.history.codec;

import com.github.luben.zstd.util.Native;
import java.io.IOException;

/** The native library of Zstandard, which each JVM unpacks into its temporary directory. */
public final class CompressionLibrary {
  private CompressionLibrary() {}

  /**
   * Loads the library, without which no history can be compacted or checked.
   *
   * @throws IOException with the remedy, if it cannot be loaded
   */
  public static void loadLibrary() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "cannot load the Zstandard library from the temporary directory %s. Set TMPDIR to a writable directory that is not mounted noexec. The error was: %s"
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(e.getMessage()).lines().findFirst().orElse("")),
          e);
    }
  }
}
