package io.isoproof.databases.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkReadTest {
  private static Transaction createTransaction(int readCount, MicroOperation... furtherOperations) {
    return new Transaction(
        Stream.concat(
                LongStream.range(0, readCount).mapToObj(MicroOperation.Read::new),
                Stream.of(furtherOperations))
            .toList(),
        new Node(0, "n1", "127.0.0.1", 1));
  }

  @Test
  void appliesOnlyToLongReadOnlyTransactions() {
    assertThat(BulkRead.isBulkRead(createTransaction(1000))).isTrue();
    assertThat(BulkRead.isBulkRead(createTransaction(4))).isFalse();
    assertThat(BulkRead.isBulkRead(createTransaction(1000, new MicroOperation.Append(1, 1))))
        .isFalse();
  }
}
