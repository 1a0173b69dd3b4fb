package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/**
 * A transaction that is in the operation log and has not run yet.
 *
 * @param number its number in the stream
 * @param recorded opens when a majority of recorders has acknowledged its batch
 */
record Invocation(
    long number, List<MicroOperation> operations, boolean sweep, CountDownLatch recorded) {}
