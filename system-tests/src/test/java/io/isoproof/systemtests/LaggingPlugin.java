package io.isoproof.systemtests;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.benchmarks.forwarding.ForwardingClient;
import io.isoproof.history.digest.KeyRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;

/**
 * The reference store, except that read-only transactions find some of the run's first keys empty
 * on each node that has a file of its name in the lag directory. With the file {@link #LOSS_FILE},
 * it acknowledges lone appends to those keys and drops them.
 */
public final class LaggingPlugin extends ReferenceWrapperPlugin {
  static final String NAME = "lagging";
  static final String DIRECTORY_OPTION = "lag-directory";
  static final String LOSS_FILE = "loss";

  /** While this file exists, every transaction that appends times out. */
  static final String READ_ONLY_FILE = "read-only";

  /** While this file exists, every read of the first keys lacks their first element. */
  static final String LATE_LOSS_FILE = "late-loss";

  /** While this file exists, every transaction that reads {@link #UNREADABLE_KEY} fails. */
  static final String UNREADABLE_FILE = "unreadable";

  static final long UNREADABLE_KEY = KeyRanges.getFirstKeyOfKeySpace(0);

  public LaggingPlugin() {
    super(NAME, DIRECTORY_OPTION);
  }

  @Override
  protected UnaryOperator<Client> createClientWrapper(Path lagDirectory) {
    return client -> new LaggingClient(client, lagDirectory);
  }

  /** Selects 16 of the keys that are live at the start: two in each of eight lanes. */
  private static boolean isFirstKey(long key) {
    long offset = key - KeyRanges.getFirstKeyOfKeySpace(0);
    return offset >= 0
        && offset / KeyRanges.KEYS_PER_LANE < 8
        && offset % KeyRanges.KEYS_PER_LANE < 2;
  }

  private record LaggingClient(Client delegate, Path lagDirectory) implements ForwardingClient {
    @Override
    public void executeTransaction(Transaction transaction) throws Exception {
      if (!transaction.isReadOnly() && Files.exists(lagDirectory.resolve(READ_ONLY_FILE))) {
        throw new TimeoutException();
      }
      if (transaction.getOperations().stream()
              .anyMatch(
                  operation ->
                      operation instanceof MicroOperation.Read && operation.key() == UNREADABLE_KEY)
          && Files.exists(lagDirectory.resolve(UNREADABLE_FILE))) {
        throw new IOException("the list is corrupt");
      }
      if (transaction.getOperations().size() == 1
          && transaction.getOperations().getFirst() instanceof MicroOperation.Append(long key, _)
          && isFirstKey(key)
          && Files.exists(lagDirectory.resolve(LOSS_FILE))) {
        return;
      }
      boolean lagging = Files.exists(lagDirectory.resolve(transaction.getNode().name()));
      delegate.executeTransaction(transaction);
      for (MicroOperation operation : transaction.getOperations()) {
        if (operation instanceof MicroOperation.Read read
            && isFirstKey(read.key())
            && Files.exists(lagDirectory.resolve(LATE_LOSS_FILE))) {
          read.setResult(Arrays.stream(read.getResult()).skip(1).toArray());
        }
      }
      if (lagging && transaction.isReadOnly()) {
        for (MicroOperation operation : transaction.getOperations()) {
          if (operation instanceof MicroOperation.Read read && isFirstKey(read.key())) {
            read.setResult();
          }
        }
      }
    }
  }
}
