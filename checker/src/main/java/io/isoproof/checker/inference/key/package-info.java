/** The state of the keys that are in use. */
@NullMarked
package io.isoproof.checker.inference.key;

import org.jspecify.annotations.NullMarked;
