package io.isoproof.api;

import static io.isoproof.api.MicroOperation.Read.CORRUPT_ELEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListScanTest {
  private static final Node NODE = new Node(0, "n1", "localhost", 1);

  @Test
  void storesRowsInAnyOrderAndGivesMissingKeysEmptyLists() {
    ListScan scan = createScan(30, 10, 20);

    scan.visitList(30, new long[] {3, 4});
    scan.visitList(10, new long[] {1});
    scan.finishRows();

    assertThat(scan.getKeys()).containsExactly(10, 20, 30);
    assertThat(listResults(scan)).containsExactly(new long[] {3, 4}, new long[] {1}, new long[0]);
    assertThat(scan.getTransaction().describeCorruption()).isNull();
  }

  @Test
  void reportsASecondRowAsCorruption() {
    ListScan scan = createScan(1, 2);

    scan.visitList(2, new long[] {7});
    scan.visitList(2, new long[] {7});
    scan.finishRows();

    assertThat(listResults(scan)).containsExactly(new long[0], new long[] {7, CORRUPT_ELEMENT});
    assertThat(scan.getTransaction().describeCorruption())
        .contains("key 2", "second row, with [7]");
  }

  @Test
  void ignoresOtherKeysOnlyInsideADenseRange() {
    assertThat(describeCorruption(createScan(10, 12), 11)).isNull();
    assertThat(describeCorruption(createScan(10, 12), 9)).endsWith("another key: 9");
    assertThat(describeCorruption(createScan(10, 12), 13)).endsWith("another key: 13");
    assertThat(describeCorruption(createScan(10, 20), 11)).endsWith("another key: 11");
  }

  @Test
  void keepsAnUnexpectedKeyThatPrecedesTheFirstRow() {
    ListScan scan = createScan(1);

    scan.visitUnexpectedKey("one");
    scan.visitList(1, new long[] {5});
    scan.finishRows();

    assertThat(listResults(scan)).containsExactly(new long[] {5, CORRUPT_ELEMENT});
  }

  @Test
  void isDenseIfItRequestsHalfOfTheRange() {
    assertThat(createScan(10, 13).isDenseRange()).isTrue();
    assertThat(createScan(10, 14).isDenseRange()).isFalse();
    assertThat(createScan(10).isDenseRange()).isFalse();
    assertThat(createScan(Long.MIN_VALUE, Long.MAX_VALUE).isDenseRange()).isFalse();
  }

  @Test
  void splitsKeysOfBothTables() {
    long indexKey = IndexTable.FIRST_KEY;
    ListScan scan = createScan(indexKey, indexKey - 1, indexKey + 1);

    List<ListScan> parts = scan.splitByTable();
    parts.getLast().visitList(indexKey, new long[] {4});
    parts.forEach(ListScan::finishRows);

    assertThat(parts)
        .map(ListScan::getKeys)
        .containsExactly(new long[] {indexKey - 1}, new long[] {indexKey, indexKey + 1});
    assertThat(listResults(scan)).containsExactly(new long[] {4}, new long[0], new long[0]);
    assertThat(parts.getLast().splitByTable()).containsExactly(parts.getLast());
  }

  @Test
  void rejectsARepeatedKey() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createScan(4, 5, 4))
        .withMessageContaining("key 4 twice");
  }

  @Test
  void runsAsATransactionOnAClientWithoutAScan() throws Exception {
    ListScan scan = createScan(1, 2);
    Client client =
        transaction ->
            transaction
                .getOperations()
                .forEach(read -> ((MicroOperation.Read) read).setResult(read.key() * 10));

    client.scanLists(scan);

    assertThat(listResults(scan)).containsExactly(new long[] {10}, new long[] {20});
  }

  private static ListScan createScan(long... keys) {
    return new ListScan(
        new Transaction(Arrays.stream(keys).mapToObj(MicroOperation.Read::new).toList(), NODE));
  }

  private static String describeCorruption(ListScan scan, long returnedKey) {
    scan.visitList(returnedKey, new long[] {1});
    scan.finishRows();
    return scan.getTransaction().describeCorruption();
  }

  private static List<long[]> listResults(ListScan scan) {
    return scan.getTransaction().getOperations().stream()
        .map(read -> ((MicroOperation.Read) read).getResult())
        .toList();
  }
}
