/** Replication of commit batches through Apache Ratis. */
@NullMarked
package io.isoproof.databases.reference.replication;

import org.jspecify.annotations.NullMarked;
