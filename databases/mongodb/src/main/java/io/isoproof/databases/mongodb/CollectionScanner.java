package io.isoproof.databases.mongodb;

import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import io.isoproof.api.IndexTable;
import io.isoproof.api.ListScan;
import java.util.Arrays;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;

/** Answers the bulk reads of one session through the index on {@code _id}. Owned by its thread. */
record CollectionScanner(ClientSession session, ListCollections collections) {
  void scanLists(ListScan scan) {
    scan.splitByTable().forEach(this::scanCollection);
  }

  private void scanCollection(ListScan scan) {
    Bson filter =
        scan.isDenseRange()
            ? Filters.and(
                Filters.gte("_id", scan.getFirstKey()), Filters.lte("_id", scan.getLastKey()))
            : Filters.in("_id", Arrays.stream(scan.getKeys()).boxed().toList());
    collections
        .findCollection(scan.getFirstKey())
        .find(session, filter, RawBsonDocument.class)
        .batchSize(Integer.MAX_VALUE) // One reply has all documents, up to the server's 16 MiB.
        .forEach(document -> visitDocument(scan, document));
    scan.finishRows();
  }

  private void visitDocument(ListScan scan, RawBsonDocument raw) {
    long firstKey = scan.getFirstKey();
    if (IndexTable.containsKey(firstKey) || !ListDocuments.tryVisitDocument(scan, raw)) {
      Document document = raw.decode(collections.main().getCodecRegistry().get(Document.class));
      SessionStatements.convertDocument(document, firstKey)
          .addToScan(scan, SessionStatements.selectParser(firstKey));
    }
  }
}
