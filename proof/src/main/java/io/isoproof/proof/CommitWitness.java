package io.isoproof.proof;

/**
 * Shows that the indeterminate {@code transaction} committed: {@code read} contains its {@code
 * element}.
 */
public record CommitWitness(long transaction, String element, ReadReference read) {}
