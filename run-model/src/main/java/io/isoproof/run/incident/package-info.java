/** Groups the counted anomalies by the time of their writes, and by the faults at that time. */
@NullMarked
package io.isoproof.run.incident;

import org.jspecify.annotations.NullMarked;
