/**
 * The view models of report.html and of the index of runs. The templates are in src/main/jte.
 *
 * <p>The plots share one axis, in seconds from the start of the workload. Drag to zoom, and
 * double-click to reset. Shaded bands are faults, from the request to the confirmed heal. With
 * several clusters, the bands and primaries are those of the first proof's cluster.
 *
 * <p>A Jepsen file gets the plots of anomalies, rate and latency, from {@code :time}, without fault
 * bands. Above 50 million transactions it gets only the first.
 *
 * <p>The page lists at most 300 rows in a table, 3,000 fault bands, 8,000 points in a plot and 1.5
 * MB of anomalies. In a longer run, a point has the mean rate and the worst latency of its samples.
 * {@code results.json} has every fault, gap and proof.
 */
@NullMarked
package io.isoproof.report.html;

import org.jspecify.annotations.NullMarked;
