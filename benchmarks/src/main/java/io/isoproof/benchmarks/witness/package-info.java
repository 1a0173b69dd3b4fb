/**
 * Observes a run at the plugin API, independently of the recording path. This package depends only
 * on the JDK and the plugin API.
 */
@NullMarked
package io.isoproof.benchmarks.witness;

import org.jspecify.annotations.NullMarked;
