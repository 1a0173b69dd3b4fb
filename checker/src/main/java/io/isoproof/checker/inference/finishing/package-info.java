/** Derives the edges and findings that depend on a key having no further operation. */
@NullMarked
package io.isoproof.checker.inference.finishing;

import org.jspecify.annotations.NullMarked;
