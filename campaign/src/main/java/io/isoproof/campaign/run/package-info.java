/**
 * Executes runs side by side, and summarizes each.
 *
 * <h2>Failures and retention</h2>
 *
 * <p>Reports show a long value, or one with a local or secret option, as its position in the list:
 * {@code server-arguments=#2}.
 *
 * <table>
 *   <tr><th>If<th>Then
 *   <tr><td>A run breaks or hangs
 *       <td>It is healed, and the others go on. One that had to be killed never passes. Another
 *           that passes after its heal gets a warning in the summary
 *   <tr><td>A fleet's run does not pass
 *       <td>Its history is fetched
 *   <tr><td>The campaign is stopped or killed
 *       <td>Its runs end their workload, heal and exit. The same command resumes it, and repeats
 *           only the runs that ended early without an anomaly, a stuck fault or a failed health
 *           check
 *   <tr><td>A file changes during the campaign
 *       <td>It gets no further run, and the campaign is unfinished
 *   <tr><td>The files, {@code --set}, {@code --label}, {@code --seeds} or {@code --time-limit}
 *           have changed, or the campaign had finished
 *       <td>A new campaign starts
 *   <tr><td>A combination has more run directories than {@code recording.keep-runs}
 *       <td>Passing runs are deleted first, then the oldest others. The latest campaign's first
 *           run with each outcome and anomaly type stays, and so do all rows of the index
 * </table>
 */
@NullMarked
package io.isoproof.campaign.run;

import org.jspecify.annotations.NullMarked;
