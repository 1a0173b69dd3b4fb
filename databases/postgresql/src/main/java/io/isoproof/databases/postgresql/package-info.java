/** The plugin for PostgreSQL with streaming replicas. */
@NullMarked
package io.isoproof.databases.postgresql;

import org.jspecify.annotations.NullMarked;
