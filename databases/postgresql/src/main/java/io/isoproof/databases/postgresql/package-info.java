/**
 * The plugin for PostgreSQL with streaming replicas.
 *
 * <p>{@code user} is a superuser, and it and the replicas log in with SCRAM. A node is ready when
 * it answers a query and, as a replica with a {@code primary_conninfo} that the user can read, is
 * streaming. In the final sweep, a replica runs REPEATABLE READ in place of SERIALIZABLE. Proofs
 * show {@code txid_current()}.
 *
 * <p>The plugin leaves no setting and no prepared statement behind, so it works through PgBouncer's
 * transaction pooling. It recognizes PostgreSQL by the form of {@code version()}. On another
 * server, it sets only the isolation level, and every commit error is indeterminate.
 */
@NullMarked
package io.isoproof.databases.postgresql;

import org.jspecify.annotations.NullMarked;
