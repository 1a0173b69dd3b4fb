/** Sums anomalies by category, cluster, node and time. */
@NullMarked
package io.isoproof.checker.count;

import org.jspecify.annotations.NullMarked;
