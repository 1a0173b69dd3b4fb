package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.JepsenFixtures.LARGE_CHUNK_BYTES;
import static io.isoproof.history.jepsen.JepsenFixtures.describeFully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any input gives a history or a format error, and the same one however it is split into chunks.
 * The seeds always run; with {@code JAZZER_FUZZ=1}, Jazzer mutates them.
 */
class JepsenFuzzTest {
  static Stream<byte[]> listSeeds() {
    return Stream.of(JepsenSyntaxTest.EDN, JepsenSyntaxTest.JSON, JepsenSyntaxTest.JSON_LINES)
        .map(text -> text.getBytes(UTF_8));
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "5m")
  void parsesEdnIndependentlyOfChunkSize(byte @NotNull [] input) {
    assertIndependentOfChunkSize(input, JepsenFormat.EDN);
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "5m")
  void parsesJsonIndependentlyOfChunkSize(byte @NotNull [] input) {
    assertIndependentOfChunkSize(input, JepsenFormat.JSON);
  }

  private static void assertIndependentOfChunkSize(byte[] input, JepsenFormat format) {
    assertThat(describeFully(input, input.length / 5 + 1, format))
        .isEqualTo(describeFully(input, LARGE_CHUNK_BYTES, format));
  }
}
