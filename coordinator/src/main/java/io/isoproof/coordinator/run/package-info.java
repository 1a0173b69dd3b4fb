/** What the parts of an active coordinator share: its host, its log and its database. */
@NullMarked
package io.isoproof.coordinator.run;

import org.jspecify.annotations.NullMarked;
