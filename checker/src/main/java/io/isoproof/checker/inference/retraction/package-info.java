/** Removes the edges of keys whose reads have proved incompatible. */
@NullMarked
package io.isoproof.checker.inference.retraction;

import org.jspecify.annotations.NullMarked;
