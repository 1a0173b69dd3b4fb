package io.isoproof.databases.mongodb;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bson.RawBsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListDocumentsTest {
  private final Read read = new Read(5);
  private final ListScan scan =
      new ListScan(new Transaction(List.of(read), new Node(0, "n1", "localhost", 1)));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9, 10, 11, 99, 100, 101, 1_000, 1_001})
  void decodesAListInsideALargerBuffer(int length) {
    long[] elements = new Random(length).longs(length).toArray();
    RawBsonDocument document =
        RawBsonDocument.parse(
            Arrays.stream(elements)
                .mapToObj(element -> "NumberLong('" + element + "')")
                .collect(joining(",", "{_id: NumberLong(5), elements: [", "]}")));
    int byteCount = document.getByteBuffer().remaining();
    byte[] buffer = new byte[byteCount + 6];
    document.getByteBuffer().get(buffer, 3, byteCount);

    assertThat(ListDocuments.tryVisitDocument(scan, new RawBsonDocument(buffer, 3, byteCount)))
        .isTrue();
    assertThat(read.getResult()).isEqualTo(elements);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{_id: NumberLong(5)}",
        "{_id: 5, elements: [NumberLong(1)]}",
        "{_id: 5.0, elements: [NumberLong(1)]}",
        "{_id: NumberLong(5), elementz: [NumberLong(1)]}",
        "{_id: NumberLong(5), elements: {'0': NumberLong(1)}}",
        "{_id: NumberLong(5), elements: 'some text here'}",
        "{_id: NumberLong(5), elements: [1]}",
        "{_id: NumberLong(5), elements: [NumberLong(1), 2.0]}",
        "{_id: NumberLong(5), elements: [NumberLong(1), null]}",
        "{_id: NumberLong(5), elements: [NumberLong(1)], other: NumberLong(2)}"
      })
  void leavesAnyOtherLayoutToTheDriver(String json) {
    assertThat(ListDocuments.tryVisitDocument(scan, RawBsonDocument.parse(json))).isFalse();
    assertThat(read.getResult()).isNull();
  }
}
