package io.isoproof.proof;

import io.isoproof.history.ClockEvidence;

/** Shows that the transaction of rank {@code from} ended before that of rank {@code to} started. */
public record ClockWitness(long from, long to, ClockEvidence evidence) {}
