/** Times the check command on generated histories and validates its answers. */
@NullMarked
package io.isoproof.benchmarks.check;

import org.jspecify.annotations.NullMarked;
