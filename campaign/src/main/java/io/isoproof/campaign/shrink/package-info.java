/** Searches for the smallest test that shows a run's anomaly. */
@NullMarked
package io.isoproof.campaign.shrink;

import org.jspecify.annotations.NullMarked;
