package io.isoproof.history.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFileTest {
  @Test
  void readsARangeOfADeletedFileThatExceedsThePipeCapacity(@TempDir Path directory)
      throws IOException {
    byte[] contents = new byte[1 << 20];
    new Random(1).nextBytes(contents);
    Path path = Files.write(directory.resolve("0.segment"), contents);
    SegmentFile file = new SegmentFile(path);
    try (Arena arena = Arena.ofShared()) {
      file.retainContents(arena);
      Files.delete(path);
      byte[] target = new byte[contents.length];

      file.readBytes(7, target, contents.length - 7);

      assertThat(target).isEqualTo(Arrays.copyOfRange(contents, 7, contents.length + 7));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void readOfATruncatedAndDeletedFileThrowsIoException(int truncatedLength, @TempDir Path directory)
      throws IOException {
    byte[] contents = new byte[1 << 20];
    Path path = Files.write(directory.resolve("0.segment"), contents);
    SegmentFile file = new SegmentFile(path);
    try (Arena arena = Arena.ofShared()) {
      file.retainContents(arena);
      Files.delete(Files.write(path, new byte[truncatedLength]));

      assertThatIOException().isThrownBy(() -> file.readBytes(0, contents, contents.length));
    }
  }
}
