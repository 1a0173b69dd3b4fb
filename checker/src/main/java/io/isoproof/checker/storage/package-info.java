/** Off-heap storage that spills to scratch files, and the encodings stored in it. */
@NullMarked
package io.isoproof.checker.storage;

import org.jspecify.annotations.NullMarked;
