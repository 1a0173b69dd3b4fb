package io.isoproof.databases.mongodb;

import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.api.support.StatementTexts;
import io.isoproof.databases.common.CommonOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.conversions.Bson;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** The {@link SessionStatements} as a script for mongosh. Immutable. */
final class ShellStatementFormatter implements StatementFormatter, StatementTexts {
  /** The default writes a small int64 as {@code NumberLong(7)}, which mongosh deprecates. */
  private static final JsonWriterSettings SHELL_SYNTAX =
      JsonWriterSettings.builder()
          .outputMode(JsonMode.SHELL)
          .int64Converter((value, writer) -> writer.writeRaw("NumberLong(\"" + value + "\")"))
          .build();

  private final Cluster cluster;
  private final ClientOptions options;

  ShellStatementFormatter(Cluster cluster) {
    this.cluster = cluster;
    options = ClientOptions.parseOptions(cluster);
  }

  @Override
  public String getFileExtension() {
    return "js";
  }

  @Override
  public String getCommentPrefix() {
    return "//";
  }

  @Override
  public List<String> listRemarks() {
    return options.commitAttemptCount() == 1
        ? List.of()
        : List.of(
            "A commit with an unknown result was sent up to %d times."
                .formatted(options.commitAttemptCount()));
  }

  @Override
  public List<String> listSchemaStatements() {
    String indexName = CommonOptions.getIndexTableName(cluster);
    boolean isSharded = CommonOptions.getInteger(cluster, MongoDbPlugin.SHARDS, 0) > 0;
    List<String> statements = new ArrayList<>();
    statements.add(
        "db = db.getSiblingDB(%s);"
            .formatted(quoteText(cluster.getOption(CommonOptions.DATABASE))));
    for (String name : List.of(CommonOptions.getTableName(cluster), indexName)) {
      statements.add(
          isSharded
              ? "sh.shardCollection(db.%s.getFullName(), %s);"
                  .formatted(name, formatDocument(ListCollections.SHARD_KEY))
              : "db.createCollection(%s);".formatted(quoteText(name)));
    }
    statements.add(
        "db.%s.createIndex(%s);".formatted(indexName, formatDocument(ListCollections.INDEX_KEYS)));
    return statements;
  }

  @Override
  public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
    boolean usesSnapshotSession = options.usesSnapshotSession(transaction);
    List<Statement> statements = new ArrayList<>();
    statements.add(
        new Statement(
            "session = db.getMongo().startSession(%s);"
                .formatted(usesSnapshotSession ? "{snapshot: true}" : "")));
    statements.add(new Statement("lists = session.getDatabase(db.getName());"));
    if (usesSnapshotSession) {
      statements.add(new Statement("db.getMongo().setReadPref(\"secondaryPreferred\");"));
      statements.addAll(formatOperations(transaction));
      statements.add(new Statement("db.getMongo().setReadPref(\"primary\");"));
    } else {
      BsonDocument concerns =
          new BsonDocument("readConcern", options.readConcern().asDocument())
              .append("writeConcern", options.writeConcern().asDocument());
      statements.add(new Statement("session.startTransaction(" + formatDocument(concerns) + ");"));
      statements.addAll(formatOperations(transaction));
      statements.add(new Statement("session.commitTransaction();"));
    }
    statements.add(new Statement("session.endSession();"));
    return statements;
  }

  @Override
  public String formatAppend(long key, long value) {
    return "%s.updateOne(%s, %s, {upsert: true});"
        .formatted(
            formatCollection(key),
            formatDocument(SessionStatements.createKeyFilter(key)),
            IndexTable.containsKey(key)
                ? "[" + formatDocument(SessionStatements.createConcatenation(key, value)) + "]"
                : formatDocument(SessionStatements.createPush(value)));
  }

  @Override
  public String formatRead(long key) {
    return "%s.find(%s).toArray();"
        .formatted(formatCollection(key), formatDocument(SessionStatements.createKeyFilter(key)));
  }

  @Override
  public String formatQuery(Query query) {
    String collection = formatCollection(query.getFirstKey());
    String filter = formatDocument(SessionStatements.createQueryFilter(query));
    return query.getPattern() == ReadPattern.SECONDARY_INDEX
        ? "%s.find(%s, %s).hint(%s).toArray();"
            .formatted(
                collection,
                filter,
                formatDocument(SessionStatements.INDEX_PROJECTION),
                formatDocument(ListCollections.INDEX_KEYS))
        : "%s.find(%s).toArray();".formatted(collection, filter);
  }

  private String formatCollection(long key) {
    return "lists."
        + (IndexTable.containsKey(key)
            ? CommonOptions.getIndexTableName(cluster)
            : CommonOptions.getTableName(cluster));
  }

  private static String formatDocument(Bson document) {
    return document.toBsonDocument().toJson(SHELL_SYNTAX);
  }

  private static String quoteText(String text) {
    String document = formatDocument(new BsonDocument("", new BsonString(text)));
    return document.substring(document.indexOf(' ') + 1, document.length() - 1);
  }
}
