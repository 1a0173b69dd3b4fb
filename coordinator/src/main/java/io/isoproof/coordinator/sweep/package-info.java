/**
 * The end of a run: the reads that check durability and convergence.
 *
 * <h2>Final sweep</h2>
 *
 * <p>Each cluster ends with these steps, and waits for no other cluster. A successor or {@code
 * isoproof heal} repeats those of an unfinished cluster.
 *
 * <table>
 *   <tr><th>Step<th>What it waits for<th>Limit
 *   <tr><td>Stop
 *       <td>Each worker process reports the end of its workload, or is killed for its silence.
 *           The step does not wait for one that cannot record, that a fault suspends, or whose
 *           agent is unreachable
 *       <td>Twice {@code workload.timeout} and 10 s, after which the sweep goes on
 *   <tr><td>Probe
 *       <td>After the cluster's last heal, one append commits. A repeated sweep takes this step
 *           last, because the append could release what earlier reads have missed
 *       <td>{@code timeouts.recovery}
 *   <tr><td>Settle
 *       <td>The end of a slow probe that another process has overtaken, then {@code
 *           timeouts.settle}, in which nothing is sent, and the checker's digests
 *       <td>For the probe, twice {@code workload.timeout} and 10 s. For the digests {@code
 *           timeouts.check}, after which workers record lists
 *   <tr><td>Read
 *       <td>Every key is read on every node
 *       <td>The sum of {@code timeouts.sweep}, {@code recovery} and {@code reread}
 *   <tr><td>Converge
 *       <td>Keys for which a read lacked a committed append are reread on every node
 *       <td>The same
 *   <tr><td>Confirm
 *       <td>Appends to keys that are incomplete on every node commit
 *       <td>{@code timeouts.recovery}
 * </table>
 *
 * <p>A step that cannot finish gives {@code unknown}. A cluster that has lost most of its nodes'
 * machines or directories gets a few seconds instead of {@code timeouts.recovery}.
 *
 * <p>The <em>recent</em> keys are the live ones and about the last 10,000 that retired. Clusters
 * share that number, down to 1,000 each. Their lists are recorded, and those of the <em>older</em>
 * keys are replaced by digests. With {@code sweep-all-nodes: false}, each older key is read on only
 * one node. That divides the reads by the node count, and can miss a replica that lost older keys.
 *
 * <p>Up to 64 worker processes of a cluster share its reads, which follow the order of the writes.
 * After 2.5 s without progress, a share also goes to another process. A transaction reads up to
 * 1,000 keys, or 2,000 if the client allows that, and half as many after a failure. Its keys
 * ascend. A key that fails in a transaction of its own is retried after the other keys. A worker
 * ends a pass on a node when every read there has failed for {@code workload.timeout}.
 *
 * <p>The history records the kind of each sweep transaction, so a live check, a cold check and a
 * check of an export treat it alike:
 *
 * <table>
 *   <tr><th>Kind<th>In an export<th>What it is<th>Part of cycles
 *   <tr><td>Pinned
 *       <td>{@code :isoproof :pinned}
 *       <td>Reads of one node's own copy, if the plugin offers them, and all reads of older keys,
 *           rereads and reads of the marker. They may be stale under any model
 *       <td>No, but the version orders that it reveals give edges
 *   <tr><td>Routed
 *       <td>{@code :isoproof :routed}
 *       <td>Reads of recent keys through an ordinary client of that node, if the plugin cannot
 *           pin them
 *       <td>Yes
 *   <tr><td>Conclusive
 *       <td>{@code :isoproof :sweep}
 *       <td>The confirmation of a lost write
 *       <td>Yes
 * </table>
 *
 * <p>The verdict is {@code valid} only if the checker finds that the sweep read every key with an
 * earlier committed append.
 *
 * <h2>Digests</h2>
 *
 * <p>The sweep need not record a list that repeats a recorded read. While the database settles, the
 * live checker computes a 128-bit digest of the longest reads in each range of 2,000 keys. It
 * leaves out the recent keys, and those whose list could still reveal something.
 *
 * <p>A worker reads a range on each node. For a node on which the digest matches, it records the
 * digest, so only the keys that a digest leaves out take space for every node. Otherwise it records
 * the lists that it has just read, as it does without a checker, and for a range of more than a
 * million elements. Every check treats a digest as those lists.
 *
 * <h2>Readers</h2>
 *
 * <p>On a fleet, the network would limit a large sweep. So from 8 million reads for each worker
 * process, each managed node's agent starts a <em>reader</em> while the database settles: a worker
 * process that reads that node's older keys, and sends only their digests to the recorders. It
 * needs about 300 MiB, the plugin's client, and a route to the recorders. No read waits for it: the
 * cluster's worker processes read slices of those keys until it is ready. They read the rest if it
 * has not started within 6 s, or leaves keys unread.
 *
 * <h2>Convergence</h2>
 *
 * <p>The live checker lists the keys for which some read lacks a committed append. Workers reread
 * each on every node, and repeat that where it is still incomplete. The delay between passes is 250
 * ms, plus 1 s for each 10,000 reads.
 *
 * <p>A list counts for the node that served it, in whichever step, even if the plugin routed the
 * read there. Only a later list from the same node clears its lag. No node has to show the sweep's
 * confirming appends, and they make up for no missing append.
 *
 * <table>
 *   <tr><th>A node that<th>Is<th>Exit code
 *   <tr><td>Answers for every key, and in the end lacks no append. Without a pinned client, it
 *           must also be ready
 *       <td>{@code passed}
 *       <td>0
 *   <tr><td>After {@code timeouts.recovery}, lacks an append that is not lost, or reads a recent
 *           key differently through its secondary index
 *       <td>{@code failed}
 *       <td>4
 *   <tr><td>Leaves a key unread for {@code timeouts.recovery}, and at least twice {@code
 *           timeouts.agent}. That excludes any time in which it was interrupted, or half of the
 *           nodes were absent: lost, interrupted or still held by a fault
 *       <td>{@code failed}. On a fleet, only if workers on two machines tried or the node is not
 *           ready, and its agent can restart it; otherwise {@code not-checked}, as also if half
 *           of the nodes are still absent
 *       <td>4 or 2
 *   <tr><td>Lacked an append when it was last read, and can no longer be read, for any of the
 *           reasons below
 *       <td>{@code lagging}
 *       <td>2
 *   <tr><td>Is on a lost machine, or has lost its directory
 *       <td>{@code exempt}. Its machine counts toward {@code fleet.max-lost}, even if it returns
 *           after the sweep
 *       <td>0
 *   <tr><td>Has a stuck fault
 *       <td>{@code exempt}, or {@code not-checked} if the fault heals in or after the final stop
 *           and no other exemption applies
 *       <td>3 or 2
 *   <tr><td>Is ready, but the plugin declares it unreadable or routes its reads to another node
 *       <td>{@code exempt}
 *       <td>0
 * </table>
 *
 * <p>After a reboot, a node's time for lag and silence begins once it and a majority of its cluster
 * run again. No step waits for a node that has timed out, but its other keys are still read, reread
 * and confirmed, until a step in which it answers for none. If every node has timed out, the run is
 * {@code unknown} unless an anomaly is proven: read the nodes' logs, or raise {@code
 * timeouts.recovery}. Nodes with a stuck fault are read if every other node is exempt or has timed
 * out.
 *
 * <p>If an exemption ends before the final stop, as after a failover to an unreadable standby, the
 * cluster repeats its steps. If a node stays silent and all of its cluster's worker processes are
 * on one machine, one of them moves to another.
 *
 * <h2>Lost writes</h2>
 *
 * <p>Waiting cannot tell loss from lag, but a write can. When no node has been seen to gain a
 * missing append for {@code timeouts.reread} after the reads, half of the affected keys, at most
 * 32, each get a transaction that appends to the key and reads it. That write can repair a replica,
 * so it waits until the nodes agree or {@code timeouts.recovery} has passed. After that timeout it
 * takes up to 1,000 keys.
 *
 * <table>
 *   <tr><th>That transaction<th>Result
 *   <tr><td>Lacks the append
 *       <td>A {@code lost-write}. Its proof quotes the writer and this transaction. Without
 *           evidence of their order there is no proof, and the run is {@code unknown}
 *   <tr><td>Has the append
 *       <td>Nothing is lost there, and the rereads go on. The nodes pass only if other appends
 *           are still missing {@code timeouts.settle} after the write, and then appear on their
 *           own within {@code timeouts.recovery}. If there is no such append, they are {@code
 *           not-checked}
 *   <tr><td>Cannot commit
 *       <td>{@code unknown}
 * </table>
 *
 * <p>A confirmed loss ends the cluster's sweep: nodes that agree with each other are {@code
 * passed}. A node is {@code not-checked} if pages of keys remain, or if another has served a longer
 * list. If a second worker process got the confirmation and it shows no loss, the cluster repeats
 * its steps, because the first one's appends may hide the loss.
 *
 * <h2>The marker</h2>
 *
 * <p>When the workload starts, one worker process of each cluster appends the run's <em>marker</em>
 * to a key that no other transaction uses. That key is one of the cluster's highest 2^32, chosen by
 * the random run ID, so another run's data has no list there.
 *
 * <p>While no coordinator runs, a person or another run may replace the data. So {@code isoproof
 * heal} reads the marker on every node that is not exempt, before any other transaction. A node
 * that answers without it for {@code timeouts.recovery} fails {@code convergence} and is not read
 * any further, provided that most of the answering nodes have the marker, or half of them if the
 * nodes are managed. Otherwise that cluster is not swept.
 */
@NullMarked
package io.isoproof.coordinator.sweep;

import org.jspecify.annotations.NullMarked;
