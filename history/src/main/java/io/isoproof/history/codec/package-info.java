/** Variable-length integers, checksums and compressed columns, shared by the binary formats. */
@NullMarked
package io.isoproof.history.codec;

import org.jspecify.annotations.NullMarked;
