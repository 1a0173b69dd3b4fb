/** The public interface of replicated recording: configuration, stream writer, control client. */
@NullMarked
package io.isoproof.recorder;

import org.jspecify.annotations.NullMarked;
