package io.isoproof.benchmarks.preload;

import static java.util.stream.Collectors.joining;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Filters;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import java.util.List;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/** Loads the collection of the MongoDB plugin. */
record MongoDbLoader(Cluster cluster) implements BulkLoader {
  @Override
  public void insertLists(List<StoredList> lists) {
    List<RawBsonDocument> documents = lists.stream().map(MongoDbLoader::encodeList).toList();
    var _ = callCollection(cluster.nodes(), "w=majority", stored -> stored.insertMany(documents));
  }

  private static RawBsonDocument encodeList(StoredList list) {
    return new RawBsonDocument(
        new BsonDocument("_id", new BsonInt64(list.key()))
            .append(
                "elements",
                new BsonArray(list.elements().longStream().mapToObj(BsonInt64::new).toList())),
        new BsonDocumentCodec());
  }

  @Override
  public boolean hasKey(Node node, long key) {
    return callMember(node, stored -> stored.find(Filters.eq(key)).first() != null);
  }

  @Override
  public long scanStorage(Node node) {
    return callMember(
        node,
        stored -> {
          long documentCount = 0;
          try (MongoCursor<RawBsonDocument> documents = stored.find().cursor()) {
            for (; documents.hasNext(); documents.next()) {
              documentCount++;
            }
          }
          return documentCount;
        });
  }

  private <T> T callMember(Node node, Function<MongoCollection<RawBsonDocument>, T> call) {
    return callCollection(List.of(node), "directConnection=true&readConcernLevel=majority", call);
  }

  private <T> T callCollection(
      List<Node> seeds, String parameters, Function<MongoCollection<RawBsonDocument>, T> call) {
    String addresses = seeds.stream().map(Node::formatAddress).collect(joining(","));
    try (MongoClient client =
        MongoClients.create(
            MongoClientSettings.builder()
                .applyConnectionString(
                    new ConnectionString("mongodb://" + addresses + "/?" + parameters))
                .credential(
                    MongoCredential.createCredential(
                        cluster.getOption(CommonOptions.USER),
                        cluster.getOption("authentication-database"),
                        CommonOptions.getPassword(cluster).toCharArray()))
                .build())) {
      return call.apply(
          client
              .getDatabase(cluster.getOption(CommonOptions.DATABASE))
              .getCollection(CommonOptions.getTableName(cluster), RawBsonDocument.class));
    }
  }
}
