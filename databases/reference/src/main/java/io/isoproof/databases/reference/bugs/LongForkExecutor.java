package io.isoproof.databases.reference.bugs;

import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionRequest;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Assigns transactions alternately to two sites, each of which sees its own commits before they are
 * replicated. This is parallel snapshot isolation: readers at different sites can see two
 * independent writes in opposite orders.
 */
final class LongForkExecutor extends DefectiveExecutor {
  private final Map<TransactionRequest, Integer> writerSites = new HashMap<>();
  private int currentSite;
  private boolean seesLocalCommits;

  LongForkExecutor(DocumentStore documents, double probability) {
    super(documents, probability);
  }

  @Override
  protected long selectSnapshot(TransactionRequest transaction) {
    currentSite = 1 - currentSite;
    writerSites.put(transaction, currentSite);
    seesLocalCommits =
        transaction.getOperations().stream()
                .anyMatch(operation -> getLocalWriter(operation.key()) != null)
            && consumeTrigger();
    return super.selectSnapshot(transaction);
  }

  @Override
  protected void readList(TransactionRequest reader, long key, long snapshotIndex, ByteBuf output) {
    super.readList(reader, key, snapshotIndex, output);
    TransactionRequest writer = getLocalWriter(key);
    if (seesLocalCommits && writer != null) {
      writer.writeAppendedValues(key, writer.getAppends().size(), output);
    }
  }

  @Override
  protected void releaseKeys(TransactionRequest transaction) {
    super.releaseKeys(transaction);
    writerSites.remove(transaction);
  }

  private @Nullable TransactionRequest getLocalWriter(long key) {
    TransactionRequest writer = getPendingWriter(key);
    return Objects.equals(writerSites.get(writer), currentSite) ? writer : null;
  }
}
