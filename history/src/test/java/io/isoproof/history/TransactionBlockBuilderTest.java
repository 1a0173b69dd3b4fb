package io.isoproof.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TransactionBlockBuilderTest {
  private final TransactionBlockBuilder builder = new TransactionBlockBuilder();

  @Test
  void readsThatArePrefixesShareOneOffset() {
    TransactionBlock block = buildReads(new long[] {1}, new long[] {1, 2, 3}, new long[] {1, 2});

    assertThat(block.getElementCount()).isEqualTo(3);
    assertThat(Arrays.copyOf(block.getArguments(), 3))
        .containsExactly(
            TransactionBlock.packRead(0, 1),
            TransactionBlock.packRead(0, 3),
            TransactionBlock.packRead(0, 2));
  }

  @Test
  void manyIncompatibleReadsKeepTheirOwnElementsAfterReuse() {
    buildReads(new long[] {9, 9});
    SplittableRandom random = new SplittableRandom(1);
    long[][] lists = new long[500][];
    Arrays.setAll(lists, _ -> random.longs(random.nextInt(30), 0, 2).toArray());

    TransactionBlock block = buildReads(lists);

    for (int index = 0; index < lists.length; index++) {
      int offset = TransactionBlock.getReadOffset(block.getArguments()[index]);
      int length = TransactionBlock.getReadLength(block.getArguments()[index]);
      assertThat(Arrays.copyOfRange(block.getElements(), offset, offset + length))
          .isEqualTo(lists[index]);
    }
  }

  private TransactionBlock buildReads(long[]... lists) {
    for (long[] list : lists) {
      builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 0, 0);
      builder.addRead(7, list, 0, list.length);
    }
    return builder.build();
  }
}
