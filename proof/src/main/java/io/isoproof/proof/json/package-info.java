/** The proof file format, specified in docs/internals/proof-format.md. */
@NullMarked
package io.isoproof.proof.json;

import org.jspecify.annotations.NullMarked;
