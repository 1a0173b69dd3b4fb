package io.isoproof.checker.inference.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlockBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyOrderedGroupsTest {
  private final KeyOrderedGroups groups = new KeyOrderedGroups();

  @Test
  void sortsByKeyAndThenByRank() {
    groups.sortGroups(List.of(createBlock(0, 9)), 0);
    groups.sortGroups(List.of(createBlock(0, 7, 5, 7), createBlock(3), createBlock(3, 6, 5, 7)), 0);

    assertThat(listOperations()).containsExactly("7@0", "7@2", "7@5", "5@1", "5@4", "6@3");
    assertThat(groups.getLastBlock().endRank).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 9, 33, 1023, 1024})
  void prefetchingStaysWithinAListAndAnEmptyGroup(int length) {
    TransactionBlockBuilder builder = new TransactionBlockBuilder();
    builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 0, 1);
    builder.addRead(1, LongStream.range(0, length).toArray(), 0, length);
    builder.addReadWithoutResult(2);
    groups.sortGroups(List.of(groupBlock(builder, 0)), 0);

    groups.prefetchGroups(0, groups.getFirstGroup(groups.getKeyCount()));

    assertThat(listOperations()).containsExactly("1@0");
  }

  /** Returns a block with one appending transaction for each of {@code keys}. */
  private static GroupedBlock createBlock(long baseRank, long... keys) {
    TransactionBlockBuilder builder = new TransactionBlockBuilder();
    for (long key : keys) {
      builder.beginTransaction(Outcome.OK, 0, SweepKind.NONE, 0, 1);
      builder.addAppend(key, baseRank + builder.getRowCount());
    }
    return groupBlock(builder, baseRank);
  }

  private static GroupedBlock groupBlock(TransactionBlockBuilder builder, long baseRank) {
    GroupedBlock block = new GroupedBlock();
    new BlockGrouper(1).groupBlock(builder.build(), baseRank, block);
    return block;
  }

  /** Returns each operation as {@code key@rank}. */
  private List<String> listOperations() {
    List<String> operations = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < groups.getKeyCount(); keyIndex++) {
      for (int group = groups.getFirstGroup(keyIndex);
          group < groups.getFirstGroup(keyIndex + 1);
          group++) {
        for (int operation = groups.getFirstOperation(group);
            operation < groups.getEndOperation(group);
            operation++) {
          operations.add(groups.getKey(keyIndex) + "@" + groups.getBlock(group).getRank(operation));
        }
      }
    }
    return operations;
  }
}
