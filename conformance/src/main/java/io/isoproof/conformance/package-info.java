/**
 * Exercises a database plugin against its database, and names its defects.
 *
 * <p>The faults come from a TCP proxy between 24 clients and the nodes, so they need no knowledge
 * of the wire protocol, and do not disturb other users of an attached database. With started nodes
 * and nftables, the proxy intercepts the nodes' own addresses in a private network. Otherwise the
 * plugin is given the proxy's loopback addresses, and TLS host name verification fails. Checks that
 * depend on a failed one are left out.
 */
@NullMarked
package io.isoproof.conformance;

import org.jspecify.annotations.NullMarked;
