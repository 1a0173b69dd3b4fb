package io.isoproof.databases.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Indexes;
import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.databases.common.CommonOptions;
import java.util.List;
import org.bson.Document;
import org.bson.conversions.Bson;

/**
 * The run's collections, in which each key is one document.
 *
 * @param main has each list as an array
 * @param indexed has each list as comma-separated text, because an index on an array has an entry
 *     for each element, and covers no query
 */
record ListCollections(MongoCollection<Document> main, MongoCollection<Document> indexed) {
  static final String ELEMENTS_FIELD = "elements";
  static final String BUCKET_FIELD = "bucket";
  static final Bson SHARD_KEY = Indexes.hashed("_id");
  static final Bson INDEX_KEYS = Indexes.ascending(BUCKET_FIELD, ELEMENTS_FIELD, "_id");

  /** The collections inherit the concerns and the read preference of {@code database}. */
  ListCollections(MongoDatabase database, Cluster cluster) {
    this(
        database.getCollection(CommonOptions.getTableName(cluster)),
        database.getCollection(CommonOptions.getIndexTableName(cluster)));
  }

  MongoCollection<Document> findCollection(long key) {
    return IndexTable.containsKey(key) ? indexed : main;
  }

  List<MongoCollection<Document>> listCollections() {
    return List.of(main, indexed);
  }
}
