package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.JepsenFixtures.LARGE_CHUNK_BYTES;
import static io.isoproof.history.jepsen.JepsenFixtures.describeFully;
import static io.isoproof.history.jepsen.JepsenFixtures.describeText;
import static io.isoproof.history.jepsen.JepsenFixtures.readBytes;
import static io.isoproof.history.jepsen.JepsenFixtures.readText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.MicroOperation;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JepsenSyntaxTest {
  static final String EDN =
      """
      ; A comment with a map: } {:type :ok}
      {:type :invoke, :f :txn, :process 0, :value [[:append "x" 1] [:r 2 nil]]}
      {:type :info, :value [[:append "no"] #{1 2} {:type :ok}], :process :nemesis, :f :start,
       :note "a \\"} {\\" and a line break
      {:type :invoke}", :via [{:a \\}}
      {:b #object[Foo 0x1f "bar"]} ##Inf #"[a-z]" #'some/var 1.5M #:ns{:c 1/2}]}
      #_{:type :invoke, :process 0}
      #jepsen.history.Op{:value ([:append "x" 1N] (:r 2 (-5, +6))), :type :ok, :process 0}
      """;

  static final String JSON =
      """
      [
        {"type": "invoke", "f": "txn", "process": 0, "value": [["append", "x", 1], ["r", 2, null]]},
        {"type": "info", "process": "nemesis", "value": [{"type": "ok", "a": "\\"},{\\\\"},
          {"b": [true, false, -1.5e3]}]},
        {
          "value": [["append", "\\u0078", 1], ["r", 2, [-5, 6]]],
          "type": "ok",
          "process": 0
        }
      ]
      """;

  static final String JSON_LINES =
      """
      {"type":"invoke","value":[["append","x",1],["r",2,null]]}
      {"type":"ok","value":[["append","x",1],["r",2.0,[-5,6]]]}\
      """;

  private static final String EXPECTED = "OK \"x\"+1 2=[-5 6]";

  @ParameterizedTest
  @ValueSource(strings = {EDN, "[" + EDN + "]", "(" + EDN + ") ; end", JSON, JSON_LINES})
  void readsEachFormWithAnyChunkSize(String text) throws IOException {
    assertThat(describeText(text)).containsExactly(EXPECTED);
    byte[] input = text.getBytes(UTF_8);
    List<String> expected = describeFully(input, LARGE_CHUNK_BYTES, null);
    for (int chunkBytes = 1; chunkBytes <= input.length; chunkBytes++) {
      assertThat(describeFully(input, chunkBytes, null))
          .as("chunk size %d", chunkBytes)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {EDN, JSON, JSON_LINES})
  void ignoresByteOrderMarkLineEndingsAndBlankLines(String text) throws IOException {
    assertThat(describeText("\uFEFF\r\n" + text.replace("\n", "\r\n \t\r\n")))
        .containsExactly(EXPECTED);
    assertThat(describeText(text.replace('\n', '\r'))).containsExactly(EXPECTED);
  }

  @Test
  void readsConcatenatedGzipMembersAndZstdFrames() throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    ByteArrayOutputStream zstd = new ByteArrayOutputStream();
    for (String part : List.of(EDN.substring(0, 60), EDN.substring(60))) {
      gzip.write(compressGzip(part));
      zstd.write(Zstd.compress(part.getBytes(UTF_8)));
    }
    for (ByteArrayOutputStream compressed : List.of(gzip, zstd)) {
      assertThat(describeFully(compressed.toByteArray(), 50, null))
          .singleElement()
          .asString()
          .startsWith(EXPECTED);
    }
  }

  @Test
  void rejectsALaterGzipMemberWithADamagedHeader() throws IOException {
    byte[] member = compressGzip("{:type :ok, :value []}\n");
    for (int offset = 0; offset < 4; offset++) {
      byte[] input = Arrays.copyOf(member, 2 * member.length);
      System.arraycopy(member, 0, input, member.length, member.length);
      input[member.length + offset] ^= 0x40;
      assertThat(describeFully(input, LARGE_CHUNK_BYTES, null)).containsExactly("malformed");
    }
  }

  @Test
  void readsEachJsonSpellingOfAnIntegerAsThatInteger() throws IOException {
    try (JepsenHistory history =
        readText("{\"type\":\"ok\",\"value\":[[\"r\",1E1,[20.00,2e+01,200e-1,20.0]]]}")) {
      assertThat(history.getTransaction(0).microOperations())
          .containsExactly(new MicroOperation.Read(10, LongList.of(20, 20, 20, 20)));
    }
  }

  @Test
  void rejectsAnotherEncodingOnlyInKeysAndElements() throws IOException {
    byte[] key = "{:type :ok, :value [[:r \"\u00e9\"]]}".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> readBytes(key, 1000, null, null))
        .hasMessageStartingWith("line 1: the input is not UTF-8");
    byte[] error = "{:type :fail, :value [], :error \"\u00e9chec\"}".getBytes(ISO_8859_1);
    try (JepsenHistory history = readBytes(error, 1000, null, null)) {
      assertThat(history.getTransaction(0).error()).endsWith("chec");
    }
  }

  @Test
  void rejectsTruncatedCompressedInput() throws IOException {
    for (byte[] compressed : List.of(compressGzip(EDN), Zstd.compress(EDN.getBytes(UTF_8)))) {
      for (int length = 1; length < compressed.length; length++) {
        assertThat(describeFully(Arrays.copyOf(compressed, length), LARGE_CHUNK_BYTES, null))
            .as("length %d", length)
            .containsExactly("malformed");
      }
    }
  }

  @Test
  void namesTheCauseOfTruncatedCompressedInput() throws IOException {
    for (byte[] compressed : List.of(compressGzip(EDN), Zstd.compress(EDN.getBytes(UTF_8)))) {
      for (int length = 4; length < compressed.length; length++) {
        byte[] input = Arrays.copyOf(compressed, length);
        assertThatThrownBy(
                () -> readBytes(input, LARGE_CHUNK_BYTES, null, null), "length %d", length)
            .hasMessageMatching("cannot decompress the (gzip|zstd) input: .*(?i:truncated).*");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {:type :ok, :value [7 [[:append :x 1] [:r 2 [3]]]]}      | OK [7 :x]+1 [7 2]=[3]
          {:type :ok, :value ([:a 1N] ([:r 2 nil]))}               | OK [[:a 1] 2]=[]
          {:type :ok, :value [:append [[:append 1 2]]]}            | OK [:append 1]+2
          {:type :ok, :value [nil []]}                             | OK
          {"type":"ok", "value":["a", [["append", 1, 2]]]}         | OK ["a" 1]+2
          {:type :invoke, :value [7 [[:append 1 2]]]} {:type :info} | INDETERMINATE [7 1]+2
          """)
  void qualifiesTheKeysOfAnIndependentTuple(String text, String expectedTransaction)
      throws IOException {
    assertThat(describeText(text)).containsExactly(expectedTransaction);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {:type :ok, :value [7 [1 2]]}                   | but found '7 [1 2]]}'
          {:type :ok, :value [7 [[:r 1 nil] [:w 1 2]]]}   | but found '[:w 1 2]]]}'
          {:type :ok, :value [7 [[:r 1 5]]]}              | but found '[:r 1 5]]]}'
          {:type :ok, :value [7 [[:r 1 nil]] 8]}          | but found '7 [[:r 1 nil]] 8]}'
          {:type :ok, :value [[:append 1] [[:r 1 nil]]]}  | but found '[:append 1] [[:r 1 nil]]'
          {:type :invoke, :value [7 [[:r 1]]]} {:type :ok, :value [8 [[:r 1]]]} | differ from those of its invocation
          """)
  void rejectsAMalformedIndependentTuple(String text, String expectedMessage) {
    assertThatThrownBy(() -> describeText(text)).hasMessageContaining(expectedMessage);
  }

  @Test
  void readsEachFormOfAnEmptyRead() throws IOException {
    assertThat(describeText("{:type :ok :value [[:r :a nil] [:r :b []] [:r :c]]}"))
        .containsExactly("OK :a=[] :b=[] :c=[]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (1,  :a)             | [1 :a]
          {:b 2 :a 1}          | {:a 1, :b 2}
          [#:a{:b {:c 1} :d/e 2 :_/f 3}] | [{:a/b {:c 1}, :d/e 2, :f 3}]
          [#:a {b 1 nil 2 -3 4 "c" 5}] | [{"c" 5, -3 4, a/b 1, nil 2}]
          [#{2 1N}]            | [#{1, 2}]
          "\\u0041\\n"         | "A\\n"
          1e+06                | 1000000
          [100.00 -0.0 7M 0x1F] | [100 0 7 31]
          [1/2 0.50 2/6 4/2]   | [0.5 0.5 1/3 2]
          +18446744073709551617N | 18446744073709551617
          [#uuid "ABCDEF01-0000-4000-8000-00000000000A"] | ["abcdef01-0000-4000-8000-00000000000a"]
          "ABCDEF01-0000-4000-8000-00000000000A" | "abcdef01-0000-4000-8000-00000000000a"
          "ABCDEF01"           | "ABCDEF01"
          [#inst "2026-01-01T01:00:00.000+01:00"] | [#inst "2026-01-01T00:00:00Z"]
          [#inst "2026"]       | [#inst "2026-01-01T00:00:00Z"]
          [#inst "2026-03"]    | [#inst "2026-03-01T00:00:00Z"]
          [#inst "2026-03-04-01:00"] | [#inst "2026-03-04T01:00:00Z"]
          [#inst "2026-01:00"] | [#inst "2026-01-01T01:00:00Z"]
          [#inst "2026-03-04T05"] | [#inst "2026-03-04T05:00:00Z"]
          [#inst "2026-03-04T05:06:07.5"] | [#inst "2026-03-04T05:06:07.500Z"]
          [#inst "2026-13"]    | [#inst "2026-13"]
          [\\u0061 \\o141 \\a \\A \\u \\o] | [\\a \\a \\a \\A \\u \\o]
          [\\u0020 \\u000A \\newline] | [\\space \\newline \\newline]
          [\\u002C \\u0028 \\u00E9] | [\\, \\( \\é]
          [\\uD800 \\o0]       | [\\ud800 \\u0000]
          "\\uD800"            | "\\ud800"
          "\\\\ud800"          | "\\\\ud800"
          9223372036854775807  | 9223372036854775807
          9223372036854775808  | 9223372036854775808
          18446744073709551617 | 18446744073709551617
          -9223372036854775808 | -9223372036854775808
          -9223372036854775809 | -9223372036854775809
          """)
  void givesKeysAndElementsCanonicalNames(String written, String expected) throws IOException {
    assertThat(
            describeText(
                "{:type :ok :value [[:r :x] [:append %s %s]]}".formatted(written, written)))
        .containsExactly("OK :x=[] " + expected + "+" + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {:type :ok}~{:type :done}                 | line 2: expected the type invoke, ok, fail or info, but found ':done}'
          {:type :ok}~~{:value []}                  | line 3: the operation lacks the field 'type'
          {:type :ok~:value [[:w 1 2]]}             | line 2: expected a list-append micro-operation
          {:type :ok :value [[:r 1 2]]}             | line 1: expected a list-append micro-operation
          {:type :info :value [[:append 1]]}        | line 1: expected a list-append micro-operation
          {:type :invoke :value 7}                  | line 1: expected a list of micro-operations
          {:type :ok}~{:type :ok~{:type :ok}        | line 2: the operation lacks its closing '}'
          {:type :fail}~{:type :ok :value [[:r 1 [1 | line 2: the input ends within the operation
          {:type :ok :error "open~}                 | line 1: the input ends within the operation
          {:type :ok :type :fail}                   | line 1: the operation has the field 'type' twice
          {:type :ok :extra}                        | line 1: expected a value, but found '}'
          {:type :ok :extra [1)}                    | line 1: expected a value, but found ')}'
          {:type :ok}~INFO jepsen.core              | line 2: expected an operation map, but found 'INFO jepsen.core'
          [{:type :fail}~{:type :fail}              | line 2: the input ends before the history's closing bracket
          {:type :ok}~]                             | line 2: a closing bracket has no opening bracket
          [{:type :ok}]~{:type :ok}                 | line 2: expected the end of the input
          {:type :invoke :value [[:r 1]]}~{:type :ok} | line 2: the ok completion lacks its list
          {"type":"ok"}~{"type":"ok" "time":1}      | line 2: expected ',' or '}'
          {"type":"ok","value":[["r",1,[1,,2]]]}    | line 1: expected a JSON value
          {"type":"ok","value":[["r",1,[1.2e18]]]}  | line 1: the floating-point number 1.2e18 is at least 2^53
          {"type":"ok","value":[["r",1,[9007199254740992.0]]]} | line 1: the floating-point number 9007199254740992.0 is
          {"type":"ok","value":[["r",[-9007199254740992.0]]]} | line 1: the floating-point number -9007199254740992.0 is
          {"type" "ok"}                             | line 1: expected ':' after a field name
          {"type":"ok","extra":nil}                 | line 1: expected a JSON value, but found 'nil}'
          """)
  void reportsLineAndCauseOfMalformedInput(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readText(lines.replace('~', '\n')))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void reportsTheFirstErrorWithItsLineInTheWholeFile() {
    String text =
        ("{:type :invoke}\n{:type :ok :value []}\n".repeat(500) + "{:type 1}\n").repeat(3);
    assertThatThrownBy(() -> readBytes(text.getBytes(UTF_8), 100, null, null))
        .hasMessageStartingWith("line 1001: ");
  }

  @Test
  void enforcesTheGivenFormat() {
    assertThat(describeFully(EDN.getBytes(UTF_8), 1000, JepsenFormat.JSON))
        .containsExactly("malformed");
    assertThat(describeFully(JSON.getBytes(UTF_8), 1000, JepsenFormat.EDN))
        .containsExactly("malformed");
  }

  @Test
  void rejectsUtf16ByName() {
    assertThatThrownBy(() -> readBytes(EDN.getBytes(UTF_16), 1000, null, null))
        .hasMessageContaining("UTF-16");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '{:extra '                | [    | nested deeper than the limit of 256
          '{:extra '                | '#_' | nested deeper than the limit of 256
          '{:extra '                | '[#_'| nested deeper than the limit of 256
          '{:extra '                | '{#_'| nested deeper than the limit of 256
          '{:extra '                | '#a '| nested deeper than the limit of 256
          {"extra":                 | [    | nested deeper than the limit of 256
          {:extra "                 | a    | exceeds the limit of 16777216 bytes
          {:value [[:r 1 [          | '1 ' | exceeds the limit of 16777216 bytes
          ;                         | a    | exceeds the limit of 16777216 bytes
          """)
  void stopsReadingEndlessInputAtALimit(String prefix, String repeated, String expectedMessage) {
    InputStream endless = new RepeatingInputStream(repeated);
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream(prefix.getBytes(UTF_8)), endless);
    assertThatThrownBy(() -> JepsenHistory.readStream(input, new JepsenOptions(null, null)))
        .hasMessageStartingWith("line 1: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void limitsAnOperationWhereverItsChunksEnd() throws IOException {
    String start = "{:type :ok, :value [], :extra ";
    String longest = start + "x".repeat(Sequencer.MAX_OPERATION_BYTES - start.length() - 1) + "}";
    byte[] oversized = longest.replace("}", "x}").getBytes(UTF_8);

    readBytes(longest.getBytes(UTF_8), JepsenHistory.CHUNK_BYTES, null, null).close();
    assertThatThrownBy(() -> readBytes(oversized, JepsenHistory.CHUNK_BYTES, null, null))
        .hasMessage("line 1: the operation exceeds the limit of 16777216 bytes");
  }

  @Test
  void rejectsAnOversizedKey() {
    assertThatThrownBy(() -> readText("{:type :ok :value [[:r :" + "k".repeat(70_000) + "]]}"))
        .hasMessage("line 1: a key or element exceeds the limit of 65536 bytes");
  }

  private static byte[] compressGzip(String text) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(text.getBytes(UTF_8));
    }
    return compressed.toByteArray();
  }

  private static final class RepeatingInputStream extends InputStream {
    private final String pattern;
    private int position;

    RepeatingInputStream(String pattern) {
      this.pattern = pattern;
    }

    @Override
    public int read() {
      return pattern.charAt(position++ % pattern.length());
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      for (int index = offset; index < offset + length; index++) {
        target[index] = (byte) read();
      }
      return length;
    }
  }
}
