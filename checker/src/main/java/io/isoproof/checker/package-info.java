/** The checker's public API. Its subpackages are internal. */
@NullMarked
package io.isoproof.checker;

import org.jspecify.annotations.NullMarked;
