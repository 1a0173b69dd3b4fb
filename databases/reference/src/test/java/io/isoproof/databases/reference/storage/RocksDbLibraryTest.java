package io.isoproof.databases.reference.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbLibraryTest {
  @Test
  void keepsAnIntactCopy(@TempDir Path directory) throws IOException {
    Path file = RocksDbLibrary.extractLibrary(directory);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    RocksDbLibrary.extractLibrary(directory);

    assertThat(Files.getLastModifiedTime(file).toMillis()).isZero();
  }

  @Test
  void replacesADamagedCopy(@TempDir Path directory) throws IOException {
    Path file = RocksDbLibrary.extractLibrary(directory);
    byte[] expectedBytes = Files.readAllBytes(file);
    byte[] damagedBytes = expectedBytes.clone();
    damagedBytes[damagedBytes.length / 2] ^= 1;
    Files.write(file, damagedBytes);

    RocksDbLibrary.extractLibrary(directory);

    assertThat(Arrays.mismatch(Files.readAllBytes(file), expectedBytes)).isEqualTo(-1);
  }
}
