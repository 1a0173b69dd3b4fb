/** The shapes of a workload: which transactions it runs, and on how many keys. */
@NullMarked
package io.isoproof.workload.shape;

import org.jspecify.annotations.NullMarked;
