package io.isoproof.databases.external;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields {@code operations} and {@code reads} of the request {@code execute}. Immutable. */
final class OperationCodec {
  private final boolean hasIndexTable;

  OperationCodec(ProgramFeatures features) {
    hasIndexTable = features.getReadPatterns().contains(ReadPattern.SECONDARY_INDEX);
  }

  /** Returns the reads that the reply must answer, of which a query has only its first. */
  List<MicroOperation.Read> writeOperations(Transaction transaction, ArrayNode output) {
    List<MicroOperation.Read> reads = new ArrayList<>();
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) ->
            addOperation(output, "append", key, value);
        case MicroOperation.Read read -> {
          if (read.getPause().isPositive()) {
            output.addArray().add(ProgramFeatures.PAUSE).add(read.getPause().toMillis()).addNull();
          }
          Query query = read.getQuery();
          if (query == null) {
            addOperation(output, "read", read.key(), null);
            reads.add(read);
          } else if (query.startsWith(read)) {
            addOperation(output, query.getPattern().getKeyword(), read.key(), query.getLastKey());
            reads.add(read);
          }
        }
      }
    }
    return reads;
  }

  private void addOperation(ArrayNode output, String kind, long key, @Nullable Long argument) {
    ArrayNode fields = output.addArray().add(kind).add(key).add(argument);
    if (hasIndexTable && IndexTable.containsKey(key)) {
      fields.add(IndexTable.findBucket(key));
    }
  }

  static void setResults(List<MicroOperation.Read> reads, JsonNode results)
      throws ProgramException {
    if (results.size() != reads.size()) {
      throw ProgramException.createMalformedReply(
          "%d arrays in 'reads', but got %d".formatted(reads.size(), results.size()));
    }
    for (int index = 0; index < reads.size(); index++) {
      Query query = reads.get(index).getQuery();
      if (query == null) {
        setReadResult(reads.get(index), results.path(index));
      } else {
        setQueryResult(query, results.path(index));
      }
    }
  }

  private static void setQueryResult(Query query, JsonNode rows) throws ProgramException {
    if (!rows.isArray()
        || !rows.valueStream()
            .allMatch(row -> row.isArray() && row.size() == 2 && isLong(row.path(0)))) {
      throw ProgramException.createMalformedReply("an array of [key, list] rows for each query");
    }
    for (JsonNode row : rows) {
      setReadResult(query.addRow(row.path(0).longValue()), row.path(1));
    }
    query.finishResult();
  }

  private static void setReadResult(MicroOperation.Read read, JsonNode value)
      throws ProgramException {
    if (value.isNull() || value.isMissingNode()) {
      // Some languages encode an empty list as null, so null is no evidence against the database.
      throw ProgramException.createMalformedReply(
          "an array for each read, but got " + value.getNodeType());
    }
    if (value.isArray()) {
      read.parseResult(value.valueStream().toList(), OperationCodec::parseElement);
    } else {
      read.reportCorruption("the client program read " + value);
    }
  }

  private static long parseElement(JsonNode element) {
    if (!isLong(element)) {
      throw new NumberFormatException(element + " is not a 64-bit integer");
    }
    return element.longValue();
  }

  private static boolean isLong(JsonNode value) {
    return value.isIntegralNumber() && value.canConvertToLong();
  }
}
