package io.isoproof.databases.mongodb;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.BulkRead;
import io.isoproof.databases.common.StoredRow;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;

/** The run's collection, in which each key is one document with an array. */
record ListCollection(MongoCollection<Document> collection) {
  private static final String ELEMENTS_FIELD = "elements";
  private static final UpdateOptions UPSERT = new UpdateOptions().upsert(true);

  void executeOperations(ClientSession session, Transaction transaction) {
    if (BulkRead.isBulkRead(transaction)) {
      readLists(session, BulkRead.listReads(transaction));
      return;
    }
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) ->
            collection.updateOne(
                session, Filters.eq(key), Updates.push(ELEMENTS_FIELD, value), UPSERT);
        case MicroOperation.Read read -> readLists(session, List.of(read));
      }
    }
  }

  /** The query has no limit, which would hide a second document with the same key. */
  private void readLists(ClientSession session, List<MicroOperation.Read> reads) {
    List<Long> keys = reads.stream().map(MicroOperation::key).toList();
    List<StoredRow> rows =
        collection
            .find(session, keys.size() == 1 ? Filters.eq(keys.getFirst()) : Filters.in("_id", keys))
            .batchSize(keys.size() + 1)
            .map(document -> new StoredRow(document.get("_id"), document.get(ELEMENTS_FIELD)))
            .into(new ArrayList<>());
    StoredRow.setResults(
        reads,
        rows,
        element -> element instanceof Integer number ? number.longValue() : (long) element);
  }
}
