package io.isoproof.proof;

/**
 * Identifies one read of a transaction whose outcome is ok.
 *
 * @param transaction the rank of the transaction
 * @param operation the zero-based index of the read among the transaction's micro-operations
 */
public record ReadReference(long transaction, int operation) {}
