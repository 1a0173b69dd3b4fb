/** The anomalies that are not cycles, before their proofs are built. */
@NullMarked
package io.isoproof.checker.inference.finding;

import org.jspecify.annotations.NullMarked;
