/**
 * The checker's public API. Its subpackages are internal.
 *
 * <p>Besides digests, three things keep the final sweep from making a live check search again.
 *
 * <p>When a key with unread appends is archived, the checker adds the edges that a read of them in
 * rank order would give. A read of exactly that list confirms them. Any other operation on the key
 * removes them, and so does the end of the history.
 *
 * <p>The sweep's own edges come from all over the run. They are stored in immutable parts, which
 * searches from the sweep's page skip.
 *
 * <p>A sweep read that equals an archived list writes only to the key index, which stays in memory
 * when other state spills.
 */
@NullMarked
package io.isoproof.checker;

import org.jspecify.annotations.NullMarked;
