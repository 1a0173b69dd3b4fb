/** Decompression of large inputs on more than the reading thread. */
@NullMarked
package io.isoproof.history.compression;

import org.jspecify.annotations.NullMarked;
