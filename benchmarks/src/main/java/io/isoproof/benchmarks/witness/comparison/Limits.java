package io.isoproof.benchmarks.witness.comparison;

import java.time.Duration;

/**
 * Bounds the differences that the death of a worker process can explain.
 *
 * @param maxUnacknowledgedCount the limit for its invocations without a completion, and the number
 *     of its last results that may be among them
 * @param maxUnsentDuration how far from its last batch a completion that was not witnessed may end
 */
record Limits(int maxUnacknowledgedCount, Duration maxUnsentDuration) {}
