/**
 * Searches for the smallest test that shows a run's anomaly.
 *
 * <h2>Search</h2>
 *
 * <p>{@code shrink} starts from the fault of the first incident, in that incident's cluster alone.
 * If that does not suffice, it adds earlier faults. Then it removes faults, nodes, shapes and
 * seconds. Each variant runs three times, so {@code --jobs 3} is fastest, and is accepted if it
 * shows the anomaly type as often as the first. Three further runs confirm the last variant, or
 * else the one before it is the result.
 */
@NullMarked
package io.isoproof.campaign.shrink;

import org.jspecify.annotations.NullMarked;
