package io.isoproof.report.explain;

import io.isoproof.api.Query;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.api.support.StatementTexts;
import java.time.Duration;
import java.util.List;

/** Gives the operations of a plugin that has no formatter, in the notation of a proof. */
final class NeutralFormatter implements StatementFormatter, StatementTexts {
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
    return List.of("The plugin does not supply its statements, so these are the operations.");
  }

  @Override
  public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
    return formatOperations(transaction);
  }

  @Override
  public String formatAppend(long key, long value) {
    return "append(" + key + ", " + value + ")";
  }

  @Override
  public String formatRead(long key) {
    return "read(" + key + ")";
  }

  @Override
  public String formatQuery(Query query) {
    return "read(%s to %s by %s)"
        .formatted(query.getFirstKey(), query.getLastKey(), query.getPattern().getKeyword());
  }
}
