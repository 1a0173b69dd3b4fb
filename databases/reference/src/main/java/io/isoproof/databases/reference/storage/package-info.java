/** Multi-version documents in memory, and their checkpoints on disk. */
@NullMarked
package io.isoproof.databases.reference.storage;

import org.jspecify.annotations.NullMarked;
