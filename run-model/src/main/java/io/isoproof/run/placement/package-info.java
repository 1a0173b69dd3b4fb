/** The agents and addresses of a run's recorders and database nodes. */
@NullMarked
package io.isoproof.run.placement;

import org.jspecify.annotations.NullMarked;
