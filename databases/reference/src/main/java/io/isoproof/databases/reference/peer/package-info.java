/**
 * Connections between nodes: a Ratis transport on blocking sockets.
 * journal/reference-replication.md compares it with gRPC.
 */
@NullMarked
package io.isoproof.databases.reference.peer;

import org.jspecify.annotations.NullMarked;
