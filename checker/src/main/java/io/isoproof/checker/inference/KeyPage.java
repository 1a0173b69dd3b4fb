package io.isoproof.checker.inference;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list of keys.
 *
 * @param nextCursor the key partition at which the next page begins, or null after the last one
 */
public record KeyPage(List<Long> keys, @Nullable Integer nextCursor) {}
