/** Executes runs side by side, and summarizes each. */
@NullMarked
package io.isoproof.campaign.run;

import org.jspecify.annotations.NullMarked;
