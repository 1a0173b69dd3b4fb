/** Chooses the keys and values of list-append transactions. No I/O. */
@NullMarked
package io.isoproof.workload.generator;

import org.jspecify.annotations.NullMarked;
