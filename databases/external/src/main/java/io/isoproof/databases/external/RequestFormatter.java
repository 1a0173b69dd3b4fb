package io.isoproof.databases.external;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.List;

/**
 * Gives each transaction's request {@code execute}. Only the client program knows its statements.
 */
record RequestFormatter(OperationCodec codec) implements StatementFormatter {
  @Override
  public String getFileExtension() {
    return "txt";
  }

  @Override
  public String getCommentPrefix() {
    return "#";
  }

  @Override
  public List<String> listRemarks() {
    return List.of(
        "Each line is a request to the test's client program, without its 'id' and 'client'.",
        "That program has the schema and the database's statements, so attach it to the report.");
  }

  @Override
  public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
    ObjectNode request = ClientProgram.createRequest("execute");
    codec.writeOperations(transaction, request.putArray("operations"));
    return List.of(
        new Statement(
            request.toString(),
            transaction.getOperations().stream()
                .filter(MicroOperation.Read.class::isInstance)
                .map(MicroOperation.Read.class::cast)
                .toList()));
  }
}
