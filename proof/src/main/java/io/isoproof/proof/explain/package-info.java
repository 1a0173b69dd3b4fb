/** Explains proofs in sentences, independently of the output medium. */
@NullMarked
package io.isoproof.proof.explain;

import org.jspecify.annotations.NullMarked;
