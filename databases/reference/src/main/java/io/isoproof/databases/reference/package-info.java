/**
 * The plugin of the reference store, a replicated document store with strong snapshot isolation.
 *
 * <p>Transactions: A client sends a whole transaction to the leader in one request. The leader
 * reads the latest committed version of each document, and aborts the transaction if an earlier one
 * that is still being replicated writes one of the same keys: the first committer wins. Every
 * millisecond the surviving appends go into one Apache Ratis log entry. Clients get their results
 * when a majority has synced that entry to disk. An abort is reported without that wait.
 *
 * <p>Storage: Recently modified documents and their versions are in memory. A background thread
 * writes them to RocksDB as a checkpoint every 4,096 entries or 500,000 appends, after which old
 * log segments are deleted. A restarted node replays the log after its checkpoint. If the leader
 * has deleted the entries that it needs, it copies the documents that changed since its own
 * checkpoint.
 *
 * <p>Restart: A node cannot tell an old disk from a current one. So it keeps its highest term and
 * its last acknowledged log position in a 32-byte file in {@code /dev/shm}, which outlives the
 * process but not the kernel. Without that file it neither votes nor acknowledges until it has the
 * terms and log positions of all other nodes, or of a caught-up majority that includes the leader.
 * It then follows no earlier leader, and supports no candidate, itself included, whose log is
 * behind those positions. It has <i>caught up</i> when its own log reaches them. Only then is it
 * ready, and answers the sweep.
 *
 * <p>The store commits while a majority of the nodes are connected and have caught up. After its
 * first start or a restart of its process, a node catches up at once. With an old or empty disk, it
 * needs a leader that has what the node acknowledged. After a reboot, it needs a caught-up majority
 * of the other nodes while none is removed, or all of them. Each node must have only one first
 * start, because that creates the file in {@code /dev/shm}.
 *
 * <p>Pacing: With more than 16 client connections for each core, a node asks each client to leave
 * an interval between requests: 1 ms for each further connection, divided by its core count.
 *
 * <p>The latency is two round trips and one fsync. Every 30 s, the logs have the means of its
 * nested parts: {@code Round trips of requests} for each worker process, and {@code Requests in the
 * leader} and {@code Replication of log entries} for the leader. Pacing adds about half its
 * interval: 0.35 s for 940 processes on a one-core node.
 *
 * <p>On a one-core machine, a node writes an entry every 5 ms and runs without the optimizing
 * compiler.
 */
@NullMarked
package io.isoproof.databases.reference;

import org.jspecify.annotations.NullMarked;
