/** The proof verifier, which shares no inference code with the checker. */
@NullMarked
package io.isoproof.proof.verify;

import org.jspecify.annotations.NullMarked;
