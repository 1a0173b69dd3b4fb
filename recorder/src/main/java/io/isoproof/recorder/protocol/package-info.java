/** The messages of the recording protocol, their wire format and the values that they carry. */
@NullMarked
package io.isoproof.recorder.protocol;

import org.jspecify.annotations.NullMarked;
