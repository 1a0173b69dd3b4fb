package io.isoproof.databases.reference.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.databases.reference.bugs.Bug;
import io.isoproof.databases.reference.transaction.ReadConcern;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreOptionsTest {
  @Test
  void acceptsAProbabilityOfOneInTenMillionAndAppliesDefaults() {
    assertThat(StoreOptions.parseOptions(Map.of("bug", "Stale-Read", "bug-probability", "1e-7")))
        .isEqualTo(
            new StoreOptions(
                Bug.STALE_READ, 1e-7, 0, Duration.ofMillis(50), 131_072, ReadConcern.MAJORITY));
  }

  @ParameterizedTest
  @CsvSource({
    "bug, lost-read",
    "bug-probability, 2",
    "bug-probability, NaN",
    "lost-update-probability, -1",
    "staleness-ms, 50ms",
    "retained-log-entries, 0"
  })
  void rejectsAnInvalidValueByName(String name, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StoreOptions.parseOptions(Map.of(name, value)))
        .withMessageContainingAll(name, value);
  }
}
