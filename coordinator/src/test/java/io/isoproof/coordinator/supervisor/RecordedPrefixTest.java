package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordedPrefixTest {
  @Test
  void ignoresLaterBatchesAndDropsThoseThatAMajorityLacks() {
    RecordedPrefix prefix = new RecordedPrefix();
    prefix.addReading(Map.of(0, 10L, 1, 20L, 2, 1L));

    assertThat(prefix.addReading(Map.of(0, 15L, 1, 19L, 3, 5L))).isEqualTo(Map.of(0, 10L, 1, 19L));
  }
}
