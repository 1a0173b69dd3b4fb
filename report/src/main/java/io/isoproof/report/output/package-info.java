/**
 * Writes all formats of a report to a directory, and keeps the user's files there.
 *
 * <p>A new report replaces only the proofs that the earlier {@code results.json} lists, and only if
 * they are unchanged. Your own files in {@code proofs/} stay, and new proofs skip their names.
 * {@code check} refuses to write one history's results into another run's directory.
 *
 * <p>A report that does not pass stays until its successor is written in full. In a run directory,
 * it moves to {@code earlier-reports/N/} if the new report lacks one of its {@code proofs/}, as
 * after a check against a weaker model or of a damaged history. On a fleet, a {@code heal} that
 * reaches no verdict and proves nothing keeps a report that proves an anomaly.
 *
 * <p>{@code runs/index.html} lists the runs beside it, newest first, and marks an anomaly type as
 * new if no earlier run of the same test there has it, or as returned if a run with a verdict
 * lacked it in between. Each run in a directory named {@code runs} updates the page. Elsewhere,
 * create it once with {@code isoproof report DIR}. An {@code index.html} that Isoproof did not
 * write is never replaced.
 */
@NullMarked
package io.isoproof.report.output;

import org.jspecify.annotations.NullMarked;
