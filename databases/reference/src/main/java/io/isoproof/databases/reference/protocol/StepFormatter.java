package io.isoproof.databases.reference.protocol;

import io.isoproof.api.Query;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.api.support.StatementTexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The store has no query language, so this gives each request's operations and its bytes. */
public final class StepFormatter implements StatementFormatter, StatementTexts {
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
        "The reference store has no schema. A transaction without a pause is one request, whose bytes follow 'commit'.");
  }

  @Override
  public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
    List<Statement> statements = new ArrayList<>(formatOperations(transaction));
    ByteBuf request = Unpooled.buffer();
    TransactionCodec.writeStep(
        request,
        new TransactionStep(transaction.getOperations(), TransactionStep.NO_SNAPSHOT, true));
    statements.add(new Statement("commit " + ByteBufUtil.hexDump(request)));
    return statements;
  }

  @Override
  public String formatAppend(long key, long value) {
    return "append " + key + " " + value;
  }

  @Override
  public String formatRead(long key) {
    return "read " + key;
  }

  @Override
  public String formatQuery(Query query) {
    return query.getPattern().getKeyword() + " " + query.getFirstKey() + " " + query.getLastKey();
  }
}
