package io.isoproof.checker.inference.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockGrouperTest {
  private static final long KEY = 7;

  private final TransactionBlockBuilder builder = new TransactionBlockBuilder();
  private final GroupedBlock grouped = new GroupedBlock();

  @Test
  void preservesAppendedValuesOfAnyWidth() {
    long[] values = {0, Integer.MAX_VALUE, 1L << 31, 1L << 32, -1, Long.MIN_VALUE, 5};
    builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 0, 1);
    Arrays.stream(values).forEach(value -> builder.addAppend(KEY, value));

    assertThat(groupArguments(0)).containsExactly(values);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "3, 1023", "3, 1024", "2097151, 2", "2097152, 2"})
  void preservesReadsOfAnyOffsetAndLength(int offset, int length) {
    long[] list = LongStream.rangeClosed(1, length).toArray();
    builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 0, 1);
    builder.addRead(KEY + 1, new long[offset], 0, offset);
    builder.addRead(KEY, list, 0, length);

    long range = groupArguments(1)[0];

    int start = TransactionBlock.getReadOffset(range);
    assertThat(
            Arrays.copyOfRange(
                grouped.elements, start, start + TransactionBlock.getReadLength(range)))
        .isEqualTo(list);
  }

  @Test
  void keepsOnlyTheAppendsOfTransactionsThatAreNotOk() {
    for (Outcome outcome : new Outcome[] {Outcome.FAIL, Outcome.INDETERMINATE}) {
      builder.beginTransaction(outcome, 0, SweepKind.NONE, 0, 1);
      builder.addRead(KEY, new long[] {9}, 0, 1);
      builder.addAppend(KEY, outcome.getCode());
      builder.addReadWithoutResult(KEY);
    }

    assertThat(groupArguments(0))
        .containsExactly(Outcome.FAIL.getCode(), Outcome.INDETERMINATE.getCode());
  }

  private long[] groupArguments(int group) {
    new BlockGrouper(1).groupBlock(builder.build(), 0, grouped);
    return IntStream.range(grouped.groupStarts[group], grouped.groupEnds[group])
        .mapToLong(grouped::getArgument)
        .toArray();
  }
}
