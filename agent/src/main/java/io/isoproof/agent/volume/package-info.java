/** Nodes' directories as ext4 volumes on loop devices, for power loss and disk faults. */
@NullMarked
package io.isoproof.agent.volume;

import org.jspecify.annotations.NullMarked;
