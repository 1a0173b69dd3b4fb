/**
 * The outcome of a run or a check, which decides the exit code.
 *
 * <h2>Several clusters</h2>
 *
 * <p>The outcome's rules hold for each cluster, and every output names the cluster that decided it.
 * One that tested too little or cannot be swept makes the run {@code unknown}, unless another has
 * an anomaly. Each needs one effective fault, if any is planned for it. The rest of the faults'
 * coverage, and {@code fleet.max-lost}, are judged over the whole run, or in each cell.
 *
 * <p>The report, {@code junit.xml} and {@code clusters} in {@code results.json} have a row for each
 * cluster, with its {@code outcome}, {@code reason}, {@code coverage}, {@code read-node-count} and
 * the paths of its {@code proofs}. The top-level {@code coverage} is their total. A cluster is
 * {@code valid} only after a complete search of its own transactions, and each {@code invalid} one
 * has a proof. It is {@code undecided} if the history has a gap, or if the checker can neither
 * prove nor rule out an anomaly in it.
 */
@NullMarked
package io.isoproof.run.outcome;

import org.jspecify.annotations.NullMarked;
