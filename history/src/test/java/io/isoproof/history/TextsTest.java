package io.isoproof.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextsTest {
  @Test
  void keepsSurrogatePairsIntact() {
    String text = "a\ud83d\udca5b";
    assertThat(Texts.truncateText(text, 2)).isEqualTo("a");
    assertThat(Texts.truncateText(text, 3)).isEqualTo("a\ud83d\udca5");
    assertThat(Texts.truncateText(text, 4)).isEqualTo(text);
  }

  @Test
  void suffixKeepsSurrogatePairsIntact() {
    String text = "a\ud83d\udca5b";
    assertThat(Texts.takeSuffix(text, 1)).isEqualTo("b");
    assertThat(Texts.takeSuffix(text, 2)).isEqualTo("b");
    assertThat(Texts.takeSuffix(text, 3)).isEqualTo("\ud83d\udca5b");
    assertThat(Texts.takeSuffix(text, 4)).isEqualTo(text);
  }
}
