package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnomalyNamesTest {
  @ParameterizedTest
  @CsvSource({
    "G0, G0",
    "internal, internal",
    "g1, G0 G1a G1b G1c dirty-update future-read incompatible-order",
    "G-single, G-single G-single-item",
    "G2-item, G-single-item G-nonadjacent-item G2-item lost-update",
    "G2, G-single-item G-nonadjacent-item G2-item lost-update G-single G-nonadjacent G2",
    "PL-2-cycle-exists, G0 G1c",
    "G-single-item-process, G-single-item G-single-item-process"
  })
  void nameCoversItsSpecialCases(String name, String expectedNames) {
    assertThat(AnomalyNames.expandName(name))
        .map(Object::toString)
        .containsExactlyInAnyOrder(expectedNames.split(" ", -1));
  }

  @Test
  void refusesAnUndecidedAnomalyByName() {
    assertThatThrownBy(() -> AnomalyNames.expandName("G-cursor"))
        .hasMessageContaining("'G-cursor' is not supported");
  }

  @Test
  void unknownNameListsTheValidOnes() {
    assertThatThrownBy(() -> AnomalyNames.expandName("G3"))
        .hasMessageContainingAll("'G3'", "G2-item");
  }
}
