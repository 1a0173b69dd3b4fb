package io.isoproof.api;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.MicroOperation.Read;
import org.junit.jupiter.api.Test;

class QueryTest {
  private final Query query = new Query(ReadPattern.KEY_RANGE, 10, 3);

  @Test
  void keyWithoutRowHasEmptyListAndMissingRow() {
    query.addRow(12).setResult(7, 8);
    query.addRow(10).setResult(5);
    query.finishResult();

    assertThat(query.getReads())
        .map(Read::getResult)
        .containsExactly(new long[] {5}, new long[0], new long[] {7, 8});
    assertThat(query.getReads()).map(Read::hasMissingRow).containsExactly(false, true, false);
  }

  @Test
  void duplicateRowIsCorruption() {
    query.addRow(11).setResult(5);
    query.addRow(11).setResult(5, 6);
    query.finishResult();

    Read read = query.getReads().get(1);
    assertThat(read.getResult()).containsExactly(5, CORRUPT_ELEMENT);
    assertThat(read.getCorruption()).isEqualTo("a key-range query returned 2 rows for the key");
  }

  @Test
  void rowOfAnotherKeyIsCorruption() {
    query.addRow(13).setResult(5);
    query.finishResult();

    Read read = query.getReads().getFirst();
    assertThat(read.getResult()).containsExactly(CORRUPT_ELEMENT);
    assertThat(read.hasMissingRow()).isFalse();
    assertThat(read.getCorruption()).isEqualTo("a key-range query returned a row for key 13");
  }

  @Test
  void indexQueryMustSelectOneBucketOfIndexTable() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Query(ReadPattern.SECONDARY_INDEX, 0, IndexTable.BUCKET_SIZE));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new Query(
                    ReadPattern.SECONDARY_INDEX, IndexTable.FIRST_KEY + 1, IndexTable.BUCKET_SIZE));
    Query bucketQuery =
        new Query(ReadPattern.SECONDARY_INDEX, IndexTable.FIRST_KEY, IndexTable.BUCKET_SIZE);
    assertThat(bucketQuery.getReads())
        .allMatch(read -> IndexTable.findBucket(read.key()) == bucketQuery.getBucket());
  }
}
