/**
 * Off-heap storage that spills to scratch files, and the encodings stored in it.
 *
 * <p>Under {@code --memory}, the JVM itself has a reserve of 176 MiB and a tenth of the heap.
 * Mapped pages of scratch files get a third of what that and the heap leave, at most 512 MiB, and
 * off-heap state gets the rest. The page cache does not count. The checker manages the read-ahead
 * of scratch files itself, so {@code read_ahead_kb} needs no tuning.
 */
@NullMarked
package io.isoproof.checker.storage;

import org.jspecify.annotations.NullMarked;
