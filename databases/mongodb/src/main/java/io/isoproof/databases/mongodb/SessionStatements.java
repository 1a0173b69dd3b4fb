package io.isoproof.databases.mongodb;

import static io.isoproof.databases.mongodb.ListCollections.BUCKET_FIELD;
import static io.isoproof.databases.mongodb.ListCollections.ELEMENTS_FIELD;

import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.databases.common.ListStatements;
import io.isoproof.databases.common.ListText;
import io.isoproof.databases.common.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.bson.Document;
import org.bson.conversions.Bson;

/** The statements of one session. Owned by its thread. */
record SessionStatements(ClientSession session, ListCollections collections)
    implements ListStatements<RuntimeException> {
  static final Bson INDEX_PROJECTION = Projections.include(ELEMENTS_FIELD);
  private static final UpdateOptions UPSERT = new UpdateOptions().upsert(true);

  @Override
  public void appendElement(long key, long value) {
    if (IndexTable.containsKey(key)) {
      collections
          .indexed()
          .updateOne(
              session, createKeyFilter(key), List.of(createConcatenation(key, value)), UPSERT);
    } else {
      collections.main().updateOne(session, createKeyFilter(key), createPush(value), UPSERT);
    }
  }

  static Bson createKeyFilter(long key) {
    return Filters.eq(key);
  }

  static Bson createPush(long value) {
    return Updates.push(ELEMENTS_FIELD, value);
  }

  /** Returns the one stage of the pipeline that appends to a list of the index table. */
  static Bson createConcatenation(long key, long value) {
    // $concat gives null for a missing field.
    Document concatenation = new Document("$concat", List.of("$" + ELEMENTS_FIELD, "," + value));
    Document fields =
        new Document(BUCKET_FIELD, IndexTable.findBucket(key))
            .append(
                ELEMENTS_FIELD,
                new Document("$ifNull", List.of(concatenation, Long.toString(value))));
    return new Document("$set", fields);
  }

  @Override
  public void readList(MicroOperation.Read read) {
    long key = read.key();
    StoredRow.setResults(
        read,
        fetchRows(
            collections.findCollection(key).find(session, createKeyFilter(key)), List.of(read)),
        selectParser(key));
  }

  @Override
  public void executeQuery(Query query) {
    long firstKey = query.getFirstKey();
    FindIterable<Document> matches =
        collections.findCollection(firstKey).find(session, createQueryFilter(query));
    if (query.getPattern() == ReadPattern.SECONDARY_INDEX) {
      matches = matches.projection(INDEX_PROJECTION).hint(ListCollections.INDEX_KEYS);
    }
    StoredRow.setResults(query, fetchRows(matches, query.getReads()), selectParser(firstKey));
  }

  static Bson createQueryFilter(Query query) {
    return switch (query.getPattern()) {
      case KEY_RANGE ->
          Filters.and(
              Filters.gte("_id", query.getFirstKey()), Filters.lte("_id", query.getLastKey()));
      case SECONDARY_INDEX -> Filters.eq(BUCKET_FIELD, query.getBucket());
    };
  }

  /** Sets no limit, which would hide a second document with the same key. */
  private static List<StoredRow> fetchRows(
      FindIterable<Document> documents, List<MicroOperation.Read> reads) {
    return documents
        .batchSize(reads.size() + 1)
        .map(document -> convertDocument(document, reads.getFirst().key()))
        .into(new ArrayList<>());
  }

  /** Converts a {@code document} from the collection of {@code key}. */
  static StoredRow convertDocument(Document document, long key) {
    return IndexTable.containsKey(key)
        ? ListText.splitRow(document.get("_id"), document.get(ELEMENTS_FIELD))
        : new StoredRow(document.get("_id"), document.get(ELEMENTS_FIELD));
  }

  static ToLongFunction<Object> selectParser(long key) {
    return IndexTable.containsKey(key)
        ? ListText::parseElement
        : element -> element instanceof Integer number ? number.longValue() : (long) element;
  }
}
