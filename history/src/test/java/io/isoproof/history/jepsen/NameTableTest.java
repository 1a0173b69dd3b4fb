package io.isoproof.history.jepsen;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.storage.ScratchSpace;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameTableTest {
  /** This many names have colliding 32-bit hashes, and move the table to mapped files. */
  private static final int NAME_COUNT = 600_000;

  @Test
  void keepsCodesDistinctAndStableAsItGrows(@TempDir Path directory) {
    NameTable table = new NameTable(new ScratchSpace(directory), 0);
    List<String> names =
        IntStream.range(0, NAME_COUNT).mapToObj(index -> ":élément-" + index).toList();
    long[] expectedCodes =
        LongStream.range(NameTable.FIRST_CODE, NameTable.FIRST_CODE + NAME_COUNT).toArray();

    for (int pass = 0; pass < 2; pass++) {
      assertThat(names.stream().mapToLong(table::internName).toArray()).isEqualTo(expectedCodes);
    }
    assertThat(table.listNames()).isEqualTo(names);
    assertThat(directory).isEmptyDirectory();
  }
}
