/** The driver: finds the leader, and batches a process's transactions over one connection. */
@NullMarked
package io.isoproof.databases.reference.client;

import org.jspecify.annotations.NullMarked;
