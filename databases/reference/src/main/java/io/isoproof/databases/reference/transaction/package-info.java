/** Snapshot reads, conflict detection and commit batching. No network code. */
@NullMarked
package io.isoproof.databases.reference.transaction;

import org.jspecify.annotations.NullMarked;
