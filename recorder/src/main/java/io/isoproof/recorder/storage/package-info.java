/** A recorder's directory: logs, compaction into segments, damage detection and space limits. */
@NullMarked
package io.isoproof.recorder.storage;

import org.jspecify.annotations.NullMarked;
