package io.isoproof.databases.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.StatementFormatter.Statement;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShellStatementFormatterTest {
  private static final Node NODE = new Node(0, "n1", "localhost", 1);

  @Test
  void transactionHasItsConcernsAndEachKindOfStatement() {
    List<MicroOperation> operations = new ArrayList<>();
    operations.addAll(List.of(new Append(7, 1), new Read(7), new Append(IndexTable.FIRST_KEY, 2)));
    operations.addAll(new Query(ReadPattern.KEY_RANGE, 8, 3).getReads());
    operations.addAll(new Query(ReadPattern.SECONDARY_INDEX, IndexTable.FIRST_KEY, 4).getReads());

    assertThat(formatTransaction(Map.of("write-concern", "1"), operations))
        .isEqualTo(
            """
            session = db.getMongo().startSession();
            lists = session.getDatabase(db.getName());
            session.startTransaction({"readConcern": {"level": "snapshot"}, "writeConcern": {"w": 1}});
            lists.isoproof_run.updateOne({"_id": NumberLong("7")}, {"$push": {"elements": NumberLong("1")}}, {upsert: true});
            lists.isoproof_run.find({"_id": NumberLong("7")}).toArray();
            lists.isoproof_run_index.updateOne({"_id": NumberLong("600500000000")}, [{"$set": {"bucket": NumberLong("150125000000"), "elements": {"$ifNull": [{"$concat": ["$elements", ",2"]}, "2"]}}}], {upsert: true});
            lists.isoproof_run.find({"$and": [{"_id": {"$gte": NumberLong("8")}}, {"_id": {"$lte": NumberLong("10")}}]}).toArray();
            lists.isoproof_run_index.find({"bucket": NumberLong("150125000000")}, {"elements": 1}).hint({"bucket": 1, "elements": 1, "_id": 1}).toArray();
            session.commitTransaction();
            session.endSession();\
            """);
  }

  @Test
  void readOnAReplicaUsesASnapshotSession() {
    assertThat(formatTransaction(Map.of("read-from", "replicas"), List.of(new Read(7))))
        .contains("startSession({snapshot: true})", "secondaryPreferred")
        .doesNotContain("Transaction(");
  }

  @Test
  void schemaShardsTheCollectionsAndQuotesTheDatabase() {
    assertThat(createFormatter(Map.of("shards", "2", "database", "a \"b")).listSchemaStatements())
        .containsExactly(
            "db = db.getSiblingDB(\"a \\\"b\");",
            "sh.shardCollection(db.isoproof_run.getFullName(), {\"_id\": \"hashed\"});",
            "sh.shardCollection(db.isoproof_run_index.getFullName(), {\"_id\": \"hashed\"});",
            "db.isoproof_run_index.createIndex({\"bucket\": 1, \"elements\": 1, \"_id\": 1});");
  }

  private static String formatTransaction(
      Map<String, String> options, List<MicroOperation> operations) {
    return String.join(
        "\n",
        createFormatter(options)
            .formatTransaction(new Transaction(operations, NODE), Duration.ofSeconds(2))
            .stream()
            .map(Statement::text)
            .toList());
  }

  private static StatementFormatter createFormatter(Map<String, String> overrides) {
    MongoDbPlugin plugin = new MongoDbPlugin();
    Map<String, String> options = new HashMap<>(overrides);
    plugin.getOptions().stream()
        .filter(option -> option.defaultValue() != null)
        .forEach(option -> options.putIfAbsent(option.name(), option.defaultValue()));
    return plugin
        .createStatementFormatter(new Cluster("run", List.of(NODE), options), Map.of())
        .orElseThrow();
  }
}
