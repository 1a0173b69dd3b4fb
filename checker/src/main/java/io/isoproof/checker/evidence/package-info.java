/** Turns findings and cycles into minimal, verified proofs. */
@NullMarked
package io.isoproof.checker.evidence;

import org.jspecify.annotations.NullMarked;
