package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinoritySelectorTest {
  /** Each character is a node. */
  @ParameterizedTest
  @CsvSource({
    "12345,       12,   '',  12",
    "12345,       12,   5,   51",
    "12345,       12,   2,   21",
    "12345,       12,   345, 34",
    "1234567,     1234, '',  123",
    "1234567,     1298, 7,   7129",
    "1234567,     1234, 9,   123",
    "123 456 789, 1245, 6,   61",
    "12,          2,    '',  2"
  })
  void targetsLeaveEachGroupAMajority(String groups, String planned, String down, String expected) {
    MinoritySelector selector =
        new MinoritySelector(
            Stream.of(groups.split(" ")).map(MinoritySelectorTest::parseNames).toList());

    assertThat(selector.selectTargets(parseNames(planned), parseNames(down)))
        .isEqualTo(parseNames(expected));
  }

  private static List<String> parseNames(String text) {
    return text.chars().mapToObj(Character::toString).toList();
  }
}
