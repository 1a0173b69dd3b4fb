package io.isoproof.history.digest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExpectedDigestsTest {
  @Test
  void jsonRoundTripKeepsEveryBit() throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    long firstKey = KeyRanges.getFirstKeyOfKeySpace(3);
    ExpectedDigests expected =
        new ExpectedDigests(
            Map.of(0, 7L, 300, 1L << 40),
            List.of(
                new ListDigest(firstKey, Long.MIN_VALUE, -1, List.of(firstKey, firstKey + 1_999)),
                new ListDigest(0, Long.MAX_VALUE, 0, List.of())));

    assertThat(mapper.readValue(mapper.writeValueAsString(expected), ExpectedDigests.class))
        .isEqualTo(expected);
  }
}
