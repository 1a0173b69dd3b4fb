/** Anomaly types, consistency models and the records that make up a proof. */
@NullMarked
package io.isoproof.proof;

import org.jspecify.annotations.NullMarked;
