package io.isoproof.history.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelGzipInputStreamTest {
  private static final int CHUNK_BYTES = 96 << 10;
  private static final int HEADER_BYTES = 10;

  private final Random random = new Random(1);

  private static final class AdjustableGzipStream extends GZIPOutputStream {
    AdjustableGzipStream(OutputStream output) throws IOException {
      super(output, true);
    }

    /** Ends with an empty stored block, as pigz does between the parts of its threads. */
    void writePart(byte[] part, int level) throws IOException {
      def.setLevel(level);
      write(part);
      flush();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 9})
  void inflatesMostOfATextInParallel(int level) throws IOException {
    byte[] text = generateText(8 << 20);
    assertThat(assertInflatesTo(compressBytes(text, level), text))
        .isGreaterThan(text.length * 4L / 5);
  }

  @Test
  void inflatesStoredAndFixedBlocksWithinARange() throws IOException {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (AdjustableGzipStream output = new AdjustableGzipStream(compressed)) {
      for (int index = 0; index < 600; index++) {
        byte[] part = generateText(random.nextInt(1 << random.nextInt(16)));
        expected.write(part);
        output.writePart(part, random.nextInt(3));
      }
    }
    assertThat(assertInflatesTo(compressed.toByteArray(), expected.toByteArray()))
        .isGreaterThan(expected.size() / 2);
  }

  @Test
  void ignoresBlockHeadersThatAreOnlyStoredData() throws IOException {
    byte[] content = compressBytes(generateText(3 << 20), 1);
    assertThat(assertInflatesTo(compressBytes(content, Deflater.NO_COMPRESSION), content)).isZero();
  }

  @Test
  void continuesSequentiallyFromARangeWithTooMuchOutput() throws IOException {
    byte[] text = generateText(2 << 20);
    byte[] content = concatenateBytes(text, new byte[70 << 20], text);
    assertThat(assertInflatesTo(compressBytes(content, 6), content)).isBetween(1L << 20, 34L << 20);
  }

  @Test
  void readsEveryMemberAndIgnoresTrailingZeros() throws IOException {
    byte[] text = generateText(2 << 20);
    byte[] member = compressBytes(text, 1);
    assertThat(
            assertInflatesTo(
                concatenateBytes(member, member, new byte[512]), concatenateBytes(text, text)))
        .isPositive();
  }

  @Test
  void readsInputThatEndsAnywhereNearTheEndOfAChunk() throws IOException {
    byte[] text = generateText(600_000);
    byte[] member = compressBytes(text, 1);
    for (int chunkBytes = member.length - 32; chunkBytes < member.length; chunkBytes++) {
      try (var input = openStream(concatenateBytes(member, member), chunkBytes)) {
        assertThat(Arrays.mismatch(input.readAllBytes(), concatenateBytes(text, text)))
            .isEqualTo(-1);
      }
    }
    assertThat(assertInflatesTo(compressBytes(new byte[0], 1), new byte[0])).isZero();
  }

  @Test
  void rejectsCorruptAndTruncatedInput() throws IOException {
    byte[] compressed = compressBytes(generateText(2 << 20), 1);
    for (int trial = 0; trial < 24; trial++) {
      int offset =
          trial < 8
              ? compressed.length - 1 - trial
              : random.nextInt(HEADER_BYTES, compressed.length);
      byte[] corrupt = compressed.clone();
      corrupt[offset] = (byte) ~corrupt[offset];
      for (byte[] damaged : new byte[][] {corrupt, Arrays.copyOf(compressed, offset)}) {
        try (var input = openStream(damaged, CHUNK_BYTES)) {
          assertThatIOException().as("offset %d", offset).isThrownBy(input::readAllBytes);
        }
      }
    }
  }

  /** Returns the number of bytes that were inflated in parallel. */
  private static long assertInflatesTo(byte[] compressed, byte[] expected) throws IOException {
    try (var input = openStream(compressed, CHUNK_BYTES)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
      return input.getParallelByteCount();
    }
  }

  private static ParallelGzipInputStream openStream(byte[] compressed, int chunkBytes)
      throws IOException {
    return new ParallelGzipInputStream(new ByteArrayInputStream(compressed), 3, chunkBytes);
  }

  private byte[] generateText(int minLength) {
    StringBuilder text = new StringBuilder();
    while (text.length() < minLength) {
      text.append("{:type :ok, :node \"né\", :value [").append(random.nextInt()).append("]}\n");
    }
    return text.toString().getBytes(UTF_8);
  }

  private static byte[] compressBytes(byte[] content, int level) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (AdjustableGzipStream output = new AdjustableGzipStream(compressed)) {
      output.writePart(content, level);
    }
    return compressed.toByteArray();
  }

  private static byte[] concatenateBytes(byte[]... parts) {
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(result::writeBytes);
    return result.toByteArray();
  }
}
