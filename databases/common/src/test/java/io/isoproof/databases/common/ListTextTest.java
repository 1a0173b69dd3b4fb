package io.isoproof.databases.common;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation.Read;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListTextTest {
  @Test
  void parsesElementsOfEveryLength() {
    assertThat(parseBytes("0,64,999999999999999999").getResult())
        .containsExactly(0, 64, 999_999_999_999_999_999L);
    assertThat(parseBytes("9223372036854775807").getResult()).containsExactly(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(
      strings = {
        "",
        ",",
        "1,",
        ",1",
        "1,,2",
        "07",
        "+7",
        "1 ",
        "1/",
        "1:",
        "٧",
        "9223372036854775808",
        "18446744073709551617"
      })
  void reportsTextThatNoAppendWrites(String text) {
    Read read = parseBytes(text);

    assertThat(read.getResult()).containsOnlyOnce(CORRUPT_ELEMENT);
    assertThat(read.getCorruption()).isNotNull();
  }

  @Test
  void parsesBytesAsItParsesStrings() {
    Random random = new Random(1);
    String alphabet = "00123456789,,,-x";
    for (int trial = 0; trial < 20_000; trial++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, alphabet.length())
          .forEach(index -> text.append(alphabet.charAt(index)));
      Read expected = new Read(1);
      StoredRow.setResults(
          expected, List.of(ListText.splitRow(1L, text.toString())), ListText::parseElement);

      Read actual = parseBytes(text.toString());

      assertThat(actual.getResult()).as("%s", text).isEqualTo(expected.getResult());
      assertThat(actual.getCorruption()).as("%s", text).isEqualTo(expected.getCorruption());
    }
  }

  private static Read parseBytes(String text) {
    Read read = new Read(1);
    ListText.setResult(read, text == null ? null : text.getBytes(UTF_8));
    return read;
  }
}
