/**
 * Runs and records transactions. {@link io.isoproof.workload.worker.WorkerProcess} is the entry
 * point.
 */
@NullMarked
package io.isoproof.workload.worker;

import org.jspecify.annotations.NullMarked;
