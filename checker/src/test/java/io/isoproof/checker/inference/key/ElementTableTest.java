package io.isoproof.checker.inference.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.storage.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElementTableTest {
  @AutoClose private final Storage storage = TestStorage.createStorage();

  private record Element(long value, long append, long note) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 500, Integer.MAX_VALUE})
  void keepsElementsThroughGrowthAndSwapsWithinItsHeapLimit(int maxHeapLength) {
    ElementTable table = new ElementTable(new ElementAllocator(storage, maxHeapLength));
    SplittableRandom random = new SplittableRandom(1);
    for (int size : new int[] {2_000, 2, 5, 12, 30, 48, 49, 150, 300}) {
      List<Element> expected = new ArrayList<>();
      while (expected.size() < size) {
        boolean isWide = expected.size() > size / 3 && random.nextInt(4) == 0;
        long value = isWide && random.nextBoolean() ? random.nextLong() : expected.size();
        long append =
            Append.pack(
                random.nextLong(1L << (isWide ? 39 : 36)),
                random.nextInt(3),
                random.nextInt(isWide ? 8 : 4),
                random.nextBoolean());
        boolean hasNote = expected.size() > size / 2 && random.nextInt(4) == 0;
        assertThat(table.findElement(value)).isEqualTo(-1);
        expected.add(new Element(value, append, hasNote ? random.nextLong() : 0));
        int added = table.addElement(value, expected.getLast().append());
        if (hasNote) {
          table.setNote(added, expected.getLast().note());
        }
        int other = random.nextInt(expected.size());
        table.swapElements(added, other);
        Collections.swap(expected, added, other);
      }

      for (int index = 0; index < size; index++) {
        assertThat(new Element(table.getValue(index), table.getAppend(index), table.getNote(index)))
            .isEqualTo(expected.get(index));
        assertThat(table.findElement(expected.get(index).value())).isEqualTo(index);
      }
      assertThat(table.getHeapBytes()).isLessThanOrEqualTo((long) maxHeapLength * Long.BYTES);
      table.clear();
    }
  }
}
