/** The plugin for MongoDB replica sets and sharded clusters. */
@NullMarked
package io.isoproof.databases.mongodb;

import org.jspecify.annotations.NullMarked;
