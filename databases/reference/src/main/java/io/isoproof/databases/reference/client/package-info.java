/**
 * The driver: finds the leader, and batches a process's transactions over one connection.
 *
 * <p>A paced client has one request outstanding, and after its reply waits for the node's interval,
 * or for 40% of the transaction timeout if that is less. It probes one node at a time, and then the
 * leader that this node names. The leader spaces log entries by an eighth of the interval, up to 25
 * ms.
 *
 * <p>When the leader is unknown, or has been silent for 400 ms, the client probes the other nodes,
 * with a jittered backoff from 100 ms to half the connection timeout. The connection timeout is the
 * transaction timeout, and at least 2 s; a connection that is silent for that long is closed.
 */
@NullMarked
package io.isoproof.databases.reference.client;

import org.jspecify.annotations.NullMarked;
