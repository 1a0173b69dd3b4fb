package io.isoproof.databases.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoSocketReadException;
import com.mongodb.ServerAddress;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MongoDbErrorsTest {
  private final Transaction transaction =
      new Transaction(List.of(new MicroOperation.Append(1, 1)), new Node(0, "n1", "127.0.0.1", 1));

  private static MongoCommandException createReply(String fields) {
    return new MongoCommandException(
        BsonDocument.parse("{ok: 0, " + fields + "}"), new ServerAddress());
  }

  @Test
  void networkErrorIsAFailureOnlyBeforeTheCommit() {
    var error = new MongoSocketReadException("end of stream", new ServerAddress());
    error.addLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL);

    assertThat(MongoDbErrors.classifyError(error, transaction, true))
        .isEqualTo(ErrorOutcome.FAILED);
    transaction.markCommitSent();
    assertThat(MongoDbErrors.classifyError(error, transaction, true))
        .isEqualTo(ErrorOutcome.INDETERMINATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      FAILED        | code: 251, errorLabels: ["TransientTransactionError"]
      INDETERMINATE | code: 251
      INDETERMINATE | code: 251, errorLabels: ["TransientTransactionError"], writeConcernError: {}
      INDETERMINATE | code: 91, errorLabels: ["TransientTransactionError", "UnknownTransactionCommitResult"]
      INDETERMINATE | code: 50, errmsg: "transaction aborted"
      """)
  void commitReplyIsAFailureOnlyIfItProvesAnAbort(ErrorOutcome expected, String fields) {
    transaction.markCommitSent();

    assertThat(MongoDbErrors.classifyError(createReply(fields), transaction, true))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"112, true", "251, false"})
  void onlyAWriteConflictIsAConflict(int code, boolean expected) {
    assertThat(MongoDbErrors.isConflict(createReply("code: " + code))).isEqualTo(expected);
  }

  @Test
  void describesAReplyByItsCodeAlone() {
    assertThat(
            MongoDbErrors.describeError(
                createReply("code: 112, codeName: 'WriteConflict', errmsg: 'key 17'")))
        .isEqualTo("WriteConflict (112)");
  }
}
