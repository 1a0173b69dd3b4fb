package io.isoproof.history.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadInputStreamTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1 << 20, 20_000_001})
  void returnsEveryByteAndThenTheEnd(int length) throws IOException {
    byte[] expected = generateBytes(length);
    try (InputStream input = new ReadAheadInputStream(new ByteArrayInputStream(expected))) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  @Test
  void neverReportsAFailedSourceAsEnded() throws IOException {
    byte[] compressed = Zstd.compress(generateBytes(3 << 20));
    InputStream truncated = new ByteArrayInputStream(compressed, 0, compressed.length / 2);
    try (InputStream input = new ReadAheadInputStream(new ZstdInputStreamNoFinalizer(truncated))) {
      assertThatIOException().isThrownBy(input::readAllBytes);
      assertThatIOException().isThrownBy(input::read);
    }
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
