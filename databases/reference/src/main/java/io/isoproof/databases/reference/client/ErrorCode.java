package io.isoproof.databases.reference.client;

import io.isoproof.api.ErrorOutcome;
import io.isoproof.databases.reference.protocol.TransactionCodec;

/** Why a transaction returned no result, and what that implies about its commit. */
public enum ErrorCode {
  /** A concurrent transaction committed a write to the same key first. */
  WRITE_CONFLICT(ErrorOutcome.FAILED),
  /** The leader no longer has the versions that the transaction read before its pause. */
  SNAPSHOT_UNAVAILABLE(ErrorOutcome.FAILED),
  /** No leader accepted the transaction within the timeout. */
  NO_LEADER(ErrorOutcome.FAILED),
  /** The transaction exceeds {@link TransactionCodec#MAX_OPERATION_COUNT}, and was not sent. */
  TOO_MANY_OPERATIONS(ErrorOutcome.FAILED),
  /** The node lost its leadership while it replicated the transaction. */
  LEADERSHIP_LOST(ErrorOutcome.INDETERMINATE),
  /** The connection closed after the transaction was sent. */
  CONNECTION_LOST(ErrorOutcome.INDETERMINATE),
  /** The transaction was sent, and no reply arrived within the timeout. */
  TIMEOUT(ErrorOutcome.INDETERMINATE);

  private final ErrorOutcome outcome;

  ErrorCode(ErrorOutcome outcome) {
    this.outcome = outcome;
  }

  public ErrorOutcome getOutcome() {
    return outcome;
  }
}
