/** Compares the results of two runs or campaigns. */
@NullMarked
package io.isoproof.campaign.compare;

import org.jspecify.annotations.NullMarked;
