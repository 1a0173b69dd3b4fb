package io.isoproof.report.explain;

import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.StatementFormatter.Statement;
import io.isoproof.api.Transaction;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.Operation;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.Explanation.LabelledTransaction;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.KeyOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes a proof's transactions in the database's language. Owned by one thread. */
final class StatementScript {
  private static final int MAX_TRANSACTION_COUNT = 30;

  /** Of a transaction with more statements, only this many on the proof's keys are written. */
  private static final int MAX_STATEMENT_COUNT = 32;

  /** Bounds the comments with results, which queries of 100 keys would make long. */
  private static final int MAX_RESULT_COUNT = 2_000;

  private final StatementFormatter formatter;
  private final WorkloadOptions workload;
  private final CitedAppends citations;
  private final StringBuilder text = new StringBuilder();
  private int resultCount;

  private StatementScript(
      StatementFormatter formatter, WorkloadOptions workload, CitedAppends citations) {
    this.formatter = formatter;
    this.workload = workload;
    this.citations = citations;
  }

  static String formatScript(
      StatementFormatter formatter,
      WorkloadOptions workload,
      Explanation explanation,
      CitedAppends citations) {
    StatementScript script = new StatementScript(formatter, workload, citations);
    script.addComment(
        "The proof's transactions, by their start. They ran among others, and may have overlapped.");
    script.addComment("The history does not record a pause inside a transaction.");
    formatter.listRemarks().forEach(script::addComment);
    int omittedCount = explanation.transactions().size() - MAX_TRANSACTION_COUNT;
    if (omittedCount > 0) {
      script.addComment("The proof has " + omittedCount + " more transactions.");
    }
    List<String> schema = formatter.listSchemaStatements();
    if (!schema.isEmpty()) {
      script.text.append('\n');
      schema.forEach(script::addLine);
    }
    explanation.transactions().stream()
        .limit(MAX_TRANSACTION_COUNT)
        .sorted(
            Comparator.comparingLong(labelled -> labelled.transaction().timing().wallStartMicros()))
        .forEach(script::addTransaction);
    return script.text.toString();
  }

  private void addTransaction(LabelledTransaction labelled) {
    ProofTransaction recorded = labelled.transaction();
    List<List<Operation>> groups = groupByStatement(recorded.operations());
    List<List<Operation>> shownGroups =
        groups.size() <= MAX_STATEMENT_COUNT
            ? groups
            : groups.stream()
                .filter(
                    group -> group.stream().map(Operation::key).anyMatch(citations::containsKey))
                .limit(MAX_STATEMENT_COUNT)
                .toList();
    text.append('\n');
    addHeading(labelled);
    if (shownGroups.size() < groups.size()) {
      addComment(
          "Only %s of its %s operations are shown."
              .formatted(
                  shownGroups.stream().mapToInt(List::size).sum(), recorded.operations().size()));
    }

    List<MicroOperation> operations = new ArrayList<>();
    Map<MicroOperation, Operation.Read> recordedReads = new HashMap<>();
    for (List<Operation> group : shownGroups) {
      List<? extends MicroOperation> converted = convertGroup(group);
      operations.addAll(converted);
      for (int index = 0; index < group.size(); index++) {
        if (group.get(index) instanceof Operation.Read read) {
          recordedReads.put(converted.get(index), read);
        }
      }
    }
    Node node = new Node(0, Objects.requireNonNullElse(recorded.node(), "unknown"), "localhost", 0);
    for (Statement statement :
        formatter.formatTransaction(
            new Transaction(operations, node), Duration.ofMillis(workload.timeoutMillis()))) {
      addLine(statement.text());
      statement.reads().stream()
          .map(recordedReads::get)
          .filter(Objects::nonNull)
          .forEach(this::addResult);
    }
  }

  private void addHeading(LabelledTransaction labelled) {
    ProofTransaction recorded = labelled.transaction();
    addComment(
        "%s on %s, at %s, for %s: %s%s"
            .formatted(
                labelled.label(),
                Objects.requireNonNullElse(recorded.node(), "an unknown node"),
                WallClock.formatStart(recorded.timing().wallStartMicros()),
                WallClock.formatLatency(recorded.timing().latencyMicros()),
                Keywords.formatKeyword(recorded.outcome()),
                recorded.error() == null ? "" : " (" + recorded.error() + ")"));
    if (recorded.databaseTransactionId() != null) {
      addComment("The database's transaction ID: " + recorded.databaseTransactionId());
    }
    if (recorded.outcome() != Outcome.OK) {
      addComment(
          "It may have ended before its last statement, and a read without a result may have been part of a query.");
    }
    if (recorded.sweep()) {
      addComment(
          "It belongs to the final sweep, which may read many keys at once, and from one node's own copy.");
    }
  }

  private void addResult(Operation.Read read) {
    if (read.elements() != null
        && (resultCount++ < MAX_RESULT_COUNT || citations.containsKey(read.key()))) {
      addComment("  " + read.key() + ": " + KeyTimeline.formatResult(read));
    }
  }

  /** Returns each append and each read by key alone, and the reads of one query together. */
  private List<List<Operation>> groupByStatement(List<Operation> operations) {
    List<List<Operation>> groups = new ArrayList<>();
    int index = 0;
    while (index < operations.size()) {
      int endIndex = index + countStatementOperations(operations, index);
      groups.add(operations.subList(index, endIndex));
      index = endIndex;
    }
    return groups;
  }

  private int countStatementOperations(List<Operation> operations, int firstIndex) {
    if (!(operations.get(firstIndex) instanceof Operation.Read first) || first.query() == null) {
      return 1;
    }
    long firstKey = Long.parseLong(first.key());
    int maxCount =
        first.query() == QueryKind.SECONDARY_INDEX
            ? IndexTable.BUCKET_SIZE
            : findBucketSize(firstKey);
    int count = 1;
    while (count < maxCount
        && firstIndex + count < operations.size()
        && operations.get(firstIndex + count) instanceof Operation.Read read
        && read.query() == first.query()
        && Long.parseLong(read.key()) == firstKey + count) {
      count++;
    }
    return count;
  }

  /** Only this size tells one query from two of adjacent buckets. */
  private int findBucketSize(long key) {
    List<KeyOptions> keySpaces =
        workload.shapes().stream().flatMap(shape -> shape.listKeySpaces().stream()).toList();
    int index = KeyRanges.findKeySpace(key);
    return index == KeyRanges.NO_KEY_SPACE || index >= keySpaces.size()
        ? Integer.MAX_VALUE
        : keySpaces.get(index).bucketSize();
  }

  private static List<? extends MicroOperation> convertGroup(List<Operation> group) {
    long key = Long.parseLong(group.getFirst().key());
    return switch (group.getFirst()) {
      case Operation.Append append ->
          List.of(new MicroOperation.Append(key, Long.parseLong(append.element())));
      case Operation.Read read when read.query() == null -> List.of(new MicroOperation.Read(key));
      case Operation.Read read ->
          new Query(
                  read.query() == QueryKind.SECONDARY_INDEX
                      ? ReadPattern.SECONDARY_INDEX
                      : ReadPattern.KEY_RANGE,
                  key,
                  group.size())
              .getReads();
    };
  }

  /** A line break in a database's error would end the comment, and make the rest a statement. */
  private void addComment(String comment) {
    addLine(
        formatter.getCommentPrefix()
            + " "
            + Sentence.replaceControlCharacters(comment).replaceAll("\\R", " "));
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }
}
