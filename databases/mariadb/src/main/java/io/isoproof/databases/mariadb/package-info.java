/**
 * The plugin for a MariaDB or MySQL server, or a Galera cluster.
 *
 * <p>{@code user} has all privileges on {@code database}. Galera's replication admits the members'
 * addresses through {@code wsrep_allowlist}, and its state transfer has the run's secret as rsync's
 * password. A node is ready when it answers a query and, with Galera, is synced or has {@code
 * wsrep_desync} set.
 *
 * <p>An attached replica needs {@code read_only}, {@code innodb_read_only} or {@code
 * transaction_read_only} when the run starts, because a write to a replica can stop its
 * replication. A replica that loses {@code read_only} gets writes only once no other node accepts
 * them, and either its replication has stopped or all others answer. An account that may override
 * {@code read_only} still commits the transactions that it had begun.
 *
 * <p>A Galera node exits normally if it finds no primary component within 30 s, gives up on
 * agreeing on the members, or its state transfer fails. Galera can need a manual bootstrap after
 * all nodes stop cleanly at once, after a majority crashes while another node lags, or after a
 * second node crashes while the others still remove the first. Only a node that Galera has marked
 * as safe is bootstrapped, because a wrong choice would lose writes.
 */
@NullMarked
package io.isoproof.databases.mariadb;

import org.jspecify.annotations.NullMarked;
