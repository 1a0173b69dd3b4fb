package io.isoproof.databases.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoServerException;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.Transaction;
import java.util.Objects;

/** Interprets the driver's exceptions by their codes and labels. */
final class MongoDbErrors {
  private static final int WRITE_CONFLICT = 112;

  private MongoDbErrors() {}

  /**
   * A reply to the commit proves an abort only if {@code serverRecognized}: it is MongoDB's own.
   */
  static ErrorOutcome classifyError(
      Exception error, Transaction transaction, boolean serverRecognized) {
    return !transaction.isCommitSent() || (serverRecognized && isAbortReply(error))
        ? ErrorOutcome.FAILED
        : ErrorOutcome.INDETERMINATE;
  }

  /**
   * Returns whether the server replied that the transaction aborted. The driver adds the same label
   * to network errors, which prove nothing. Neither does a reply with a write concern error,
   * because its sender may no longer be the primary.
   */
  private static boolean isAbortReply(Exception error) {
    return error instanceof MongoCommandException reply
        && reply.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL)
        && !reply.hasErrorLabel(MongoException.UNKNOWN_TRANSACTION_COMMIT_RESULT_LABEL)
        && !reply.getResponse().containsKey("writeConcernError");
  }

  static boolean isConflict(Exception error) {
    return error instanceof MongoServerException reply && reply.getCode() == WRITE_CONFLICT;
  }

  static String describeError(Exception error) {
    String type = error.getClass().getSimpleName();
    return switch (error) {
      case MongoServerException reply ->
          Objects.requireNonNullElse(reply.getErrorCodeName(), type) + " (" + reply.getCode() + ")";
      case MongoException _ -> type;
      default -> type + ": " + error.getMessage();
    };
  }
}
