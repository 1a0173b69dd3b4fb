/** Synthetic load on real recorder processes, checked against the clients' own record. */
@NullMarked
package io.isoproof.benchmarks.recording;

import org.jspecify.annotations.NullMarked;
