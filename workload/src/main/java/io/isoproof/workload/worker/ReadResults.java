package io.isoproof.workload.worker;

import static io.isoproof.workload.generator.TransactionGenerator.MAX_TOTAL_ELEMENT_COUNT;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import java.util.Arrays;
import java.util.Optional;

/** Prepares the lists that a committed transaction read for recording. */
final class ReadResults {

  private ReadResults() {}

  /**
   * Cuts lists whose length alone shows corruption, if the results would not fit into a batch.
   * Returns why the results cannot be recorded, if so.
   */
  static Optional<String> fitResults(Transaction transaction) {
    long elementCount = countElements(transaction);
    if (elementCount > MAX_TOTAL_ELEMENT_COUNT) {
      for (MicroOperation operation : transaction.getOperations()) {
        if (operation instanceof MicroOperation.Read read) {
          long[] result = read.getResult();
          if (result != null && result.length > MicroOperation.Read.MAX_ELEMENT_COUNT) {
            read.setResult(Arrays.copyOf(result, MicroOperation.Read.MAX_ELEMENT_COUNT));
          }
        }
      }
      elementCount = countElements(transaction);
    }
    if (elementCount < 0) {
      return Optional.of("the plugin returned without calling setResult on a read");
    }
    return elementCount > MAX_TOTAL_ELEMENT_COUNT
        ? Optional.of(
            "the reads returned %d elements, but the limit is %d"
                .formatted(elementCount, MAX_TOTAL_ELEMENT_COUNT))
        : Optional.empty();
  }

  /** Returns -1 if a read has no result. */
  private static long countElements(Transaction transaction) {
    long count = 0;
    for (MicroOperation operation : transaction.getOperations()) {
      if (operation instanceof MicroOperation.Read read) {
        long[] result = read.getResult();
        if (result == null) {
          return -1;
        }
        count += result.length;
      }
    }
    return count;
  }
}
