package io.isoproof.coordinator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IncompleteListsTest {
  /** Keys 0 to 89 lack one append each, and keys 90 to 99 lack 27 each. */
  @Test
  void selectedKeysFollowTheMissingAppends() {
    List<Long> keys = LongStream.range(0, 100).boxed().toList();

    assertThat(IncompleteLists.selectQuantiles(keys, key -> key < 90 ? 1 : 27, 4))
        .containsExactly(0L, 90L, 93L, 96L);
  }
}
