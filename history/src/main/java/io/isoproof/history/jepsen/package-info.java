/**
 * Reads and writes Jepsen's list-append histories as EDN, JSON and JSON Lines.
 *
 * <h2>Input</h2>
 *
 * <p>The input is UTF-8 text: EDN, a JSON array or JSON Lines, either plain or compressed with gzip
 * or zstd. Format and compression are recognized from the content. EDN is one vector of operations,
 * or map after map. A byte-order mark, CRLF, blank lines, comments and record tags such as {@code
 * #jepsen.history.Op} change nothing.
 *
 * <table>
 *   <tr><th>Field<th>Use
 *   <tr><td>{@code :type}
 *       <td>Required: {@code :invoke}, {@code :ok}, {@code :fail} or {@code :info}
 *   <tr><td>{@code :value}
 *       <td>Required in an {@code :ok}, and in the invocation of any other transaction: a list of
 *           {@code [:append KEY ELEMENT]} and {@code [:r KEY LIST]}. Keys and elements are any
 *           values. In an {@code :ok}, an empty read is {@code nil}, {@code []} or {@code [:r
 *           KEY]}. Other operations' read results are ignored
 *   <tr><td>{@code :process}
 *       <td>Pairs a completion with its invocation. Operations without one are one process.
 *           {@code :nemesis} operations are skipped
 *   <tr><td>{@code :f}
 *       <td>Any {@code :f} with micro-operations is a transaction. If it is not {@code :txn}, an
 *           operation with no value and no field outside this table is skipped, unless it pairs
 *           with an operation of the same {@code :f} that has one
 *   <tr><td>{@code :index}
 *       <td>The completion's is the transaction's ID. The default is its position in the file
 *   <tr><td>{@code :time}
 *       <td>Nanoseconds, for plots and {@code --clock-skew}
 *   <tr><td>{@code :by-range}, {@code :by-index}
 *       <td>In an {@code :ok}, the zero-based indexes in {@code :value} of the reads that a query
 *           answered. An empty one is a missing row. {@code export} writes them, and Elle ignores
 *           them
 *   <tr><td>{@code :node}, {@code :error}
 *       <td>Shown in proofs and reports, up to 256 bytes each
 * </table>
 *
 * <p>A {@code :value} of the form {@code [KEY LIST]}, which {@code jepsen.independent} writes,
 * belongs to the history of KEY. The file is valid if each KEY's history is. Proofs, exports and
 * {@code --keys} name its key k {@code [KEY k]}, and proofs name its process p {@code [KEY p]}.
 *
 * <p>Keys and elements are compared by value. {@code 1000}, {@code 1e3}, {@code 1000.0} and {@code
 * 1000N} are one number. A UUID is the same in either letter case, with or without {@code #uuid},
 * an {@code #inst} in any time zone and abbreviation, <code>&#92;a</code> is <code>&#92;u0061
 * </code>, and {@code #:a{:b 1}} is {@code {:a/b 1}}. The string {@code "1"} is not the number 1.
 *
 * <p><b>Real-time order</b> is line order: A precedes B if A's completion comes before B's
 * invocation. For a file merged from several hosts, use {@code --clock-skew 50ms}: A then precedes
 * B only if B's {@code :time} is more than 50 ms after A's end.
 *
 * <p><b>Gaps</b> make the verdict {@code unknown}. A gap is a process that invokes again with no
 * completion in between, or completes with no invocation. It is also a completion whose
 * micro-operations differ from its invocation's while indexes between the two are missing. Sparse
 * indexes alone are no gap. Neither is an invocation that is open at the end of the file: it is
 * indeterminate. So a deletion of whole transactions, or of the file's last lines, is no gap
 * either. But if the indexes, counted from 0 or 1, exceed the number of operations, a removed
 * transaction could explain a {@code garbage-read}. That anomaly is then not reported, and makes
 * the verdict {@code unknown} unless there is another.
 *
 * <p><b>Bad input</b> gets exit code 254 and the cause, with its line. Besides malformed text and
 * damaged compressed data, that is:
 *
 * <ul>
 *   <li>A client's operation with data that is not a list-append transaction. Remove it, or give it
 *       {@code :process :nemesis}.
 *   <li>A completion whose micro-operations differ from its invocation's. A {@code :fail} or {@code
 *       :info} may have only the first of them.
 *   <li>A key or element that is not UTF-8, or is a floating-point number of 2^53 or more, which
 *       may have been rounded.
 *   <li>An element that the workload appended to one key twice. The message has both transactions'
 *       IDs.
 * </ul>
 *
 * <table>
 *   <tr><th>Limit<th>Value
 *   <tr><td>File size
 *       <td>None. The parsed history goes to a scratch file
 *   <tr><td>One operation
 *       <td>16 MiB
 *   <tr><td>One key or element
 *       <td>64 KiB
 *   <tr><td>Nesting
 *       <td>256 levels
 *   <tr><td>Invocations open at once
 *       <td>1,000,000
 * </table>
 *
 * <h2>Export</h2>
 *
 * <ul>
 *   <li>Elle takes line order as real-time order, so a completion comes before an invocation only
 *       where the run's clock measurements prove that order. {@code :time} is wall time and orders
 *       nothing.
 *   <li>The proven intervals of one worker's consecutive transactions can overlap, which a Jepsen
 *       process cannot express. That worker gets several process IDs. An export can therefore lose
 *       a {@code -process} anomaly, but never gains one.
 *   <li>It also lacks the order of supplementary timelines. So a whole export names the {@code
 *       -process} and {@code -realtime} types that its run proves, in operations with {@code :f
 *       :record}, and a check that forbids one of them is {@code unknown} if it has no proof. Elle
 *       ignores them. To find those types, {@code export} first checks a run that has such
 *       timelines.
 *   <li>Each fault is a pair of {@code :start} and a pair of {@code :stop} operations of {@code
 *       :nemesis}, with its description as {@code :value} and its ID as {@code :fault}.
 *   <li>{@code --keys} keeps only the micro-operations on those keys.
 *   <li>{@code --from} and {@code --until} select by start time. Like {@code :time}, they count
 *       from the start of the workload, as the reports do, or from the first transaction if that is
 *       earlier. The appends that the selected transactions read are kept too, so each element has
 *       its writer.
 *   <li>Sweep transactions carry their kind under {@code :isoproof}, and each gap is an operation
 *       of process {@code :isoproof}. One with {@code :f :sparse} says that the original had
 *       missing indexes. {@code check} reads both. Elle ignores both, so it can report false
 *       anomalies in a history that has gaps.
 *   <li>Only a whole export carries the digests. One with a part of the sweep is {@code unknown}.
 *   <li>An export gets its run's verdict on durability. If the sweep did not finish, an operation
 *       of process {@code :isoproof} with {@code :f :record} says so. It lacks the rest of the
 *       run's log, so coverage, health and stuck faults do not count.
 * </ul>
 *
 * <h2>Import</h2>
 *
 * <p>{@code bin/isoproof import history.edn DIR} writes a run directory in the binary format. It
 * keeps gaps, the fact that indexes are missing, key names, nodes, errors and the order that {@code
 * --clock-skew} gives, so it gets the file's verdict. Transactions get new IDs. The command reads
 * the result back, and exits with 254 if that fails or if the keys, elements and processes that are
 * not integers exceed 2 GB together.
 */
@NullMarked
package io.isoproof.history.jepsen;

import org.jspecify.annotations.NullMarked;
