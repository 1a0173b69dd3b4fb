package io.isoproof.report.explain;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One of a node's log files.
 *
 * @param length how many of the file's bytes may leave the machine
 * @param decompressor null for a text file
 */
public record NodeLog(String node, Path file, long length, @Nullable Decompressor decompressor) {
  /** Passes the text of a compressed file to a reader. */
  public interface Decompressor {
    void readText(Path file, IOConsumer<InputStream> reader) throws IOException;
  }
}
