/**
 * Deliberate defects. Each overrides single steps of the correct transaction executor.
 *
 * <p>A triggered defect fires on the next transaction that it can affect. For a rare bug, use
 * {@code lost-update}: every firing creates a cycle. The other defects also need a suitable reader,
 * or a failover at the right moment, so they show less often than they fire.
 *
 * <p>Each start of a node logs the first 100 transactions in which its defect fired. Under {@code
 * long-fork} and {@code lost-write}, no transaction pauses.
 */
@NullMarked
package io.isoproof.databases.reference.bugs;

import org.jspecify.annotations.NullMarked;
