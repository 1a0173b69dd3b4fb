/**
 * The plugin for MongoDB replica sets and sharded clusters.
 *
 * <p>{@code user} has the role {@code root}, and members and routers have the run's secret as their
 * key file. The first 7 members of a replica set vote. The plugin recognizes MongoDB by the build
 * environment in {@code buildInfo}; on another server, every commit error is indeterminate.
 *
 * <p>The final sweep reads each member but arbiters, config servers and delayed members, at read
 * concern {@code majority}. In a started sharded cluster, a router asks that member for its shard's
 * keys, and any member of the other shards for theirs.
 */
@NullMarked
package io.isoproof.databases.mongodb;

import org.jspecify.annotations.NullMarked;
