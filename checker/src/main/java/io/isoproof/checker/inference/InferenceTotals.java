package io.isoproof.checker.inference;

/** The sums over the blocks and keys of a history, of which a check's statistics consist. */
public record InferenceTotals(
    long transactionCount,
    long okCount,
    long indeterminateCount,
    long sweepTransactionCount,
    long keyCount,
    long readCount,
    long appendCount,
    long unreadAppendCount) {}
