/**
 * Reads and writes the history of a run directory.
 *
 * <p>Transactions, IDs and gaps do not depend on which copies supplied them. Their order across
 * processes does, so the checker may choose other examples of the same anomaly types. {@code state}
 * names a copy's run, or else its control streams do. If neither {@code run.json} nor the
 * directory's name identifies the run, copies of several runs are refused. Transactions that are
 * lost to corruption inside a segment are counted as failed.
 */
@NullMarked
package io.isoproof.history.run;

import org.jspecify.annotations.NullMarked;
