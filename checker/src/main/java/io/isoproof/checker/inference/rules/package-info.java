/** Derives edges and findings from each operation. */
@NullMarked
package io.isoproof.checker.inference.rules;

import org.jspecify.annotations.NullMarked;
